# A copy misses a rollback whose traces have all expired

2027-01-09. **Open.** Class: lost data.

- **Found by:** The work on [the copy's guard](../../decisions/copy-never-gets-worse.md).
- **Showed:** An older index is put back in the source. Before the next pass, the log gains over 8,192 entries, the retention window passes, and a collection runs. That pass replaces the copy's index, and succeeds.
- **Cause:** The source no longer has the fingerprint, the records or the event of the position that was copied. A sound log looks the same.
- **Fix:** None yet. Holding every such log would fail each nightly copy of a busy repository. Comparing the refs that the source has not changed since would find most cases. Until then, copy more often than the retention window.
- **Test:** `TestRollbackIsNoticedAfterItsHistoryHasExpired` in `bucketcopy` is expected to fail.
