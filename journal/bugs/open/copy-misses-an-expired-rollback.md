# A copy can miss a rollback whose traces have all expired

2027-01-09. **Open.** Class: lost data.

- **Found by:** The work on [the copy's guard](../../decisions/copy-never-gets-worse.md).
- **Showed:** An older index is put back in the source. Before the next pass, the log gains over 8,192 entries, some ref is deleted or rewritten, the retention window passes, and a collection runs. That pass replaces the copy's index, and succeeds.
- **Cause:** The source no longer has the fingerprint, the records or the event of the position that was copied. A sound log looks the same.
- **Fix:** In part. The copier compares the refs: one that has not changed since must be equal, one that is gone needs a later deletion, and from format 7 a tip that is no longer stored needs a later rewrite. But of old deletions and rewrites a state keeps only the last position, so any one accounts for all. A lost change of settings is missed too. Holding every such log would fail each nightly copy of a busy repository, and a proof would need a fingerprint of every record, kept for good. Copy more often than the retention window.
- **Test:** `TestRollbackIsNoticedAfterItsHistoryHasExpired` in `bucketcopy` passes. `TestExpiredRollbackOfANewBranchIsNoticedAmongDeletions` is expected to fail.
