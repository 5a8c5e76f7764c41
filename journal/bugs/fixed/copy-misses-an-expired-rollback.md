# A copy missed a rollback whose traces had all expired

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** The work on [the copy's guard](../../decisions/copy-never-gets-worse.md).
- **Showed:** An older index was put back in the source. Before the next pass, the log gained over 8,192 entries, some ref was deleted or rewritten, the retention window passed, and a collection ran. That pass replaced the copy's index, and succeeded.
- **Cause:** The source no longer had the fingerprint, the records or the event of the position that was copied. The copier took the lack of a contradiction for proof.
- **Fix:** Before a sweep deletes pages, it writes the fingerprints of their records under `fingerprints/`, at 9 bytes each. Such a file says only that some logs continue each other, which no rollback makes false. So no log links it, and it needs no new format.
  The copier follows the pages and then these files back to its own position. With no proof either way it keeps its index.
  An older server sweeps without writing them. So if a log was last copied below level 8 and the chain is broken, the copier still compares only the refs, which can miss a rollback. Holding those would stop nightly copies of busy repositories during an upgrade.
- **Not chosen:** A mark that the copier leaves in the source, to which it may have no right to write. Samples of fingerprints, which miss a rollback between two of them.
- **Test:** `TestExpiredRollbackOfANewBranchIsNoticedAmongDeletions` and `TestLogThatHasLostItsFingerprintsIsHeld` in `bucketcopy`.
- **Cost:** Counted, not timed. The sweep of a log that has pages makes one more listing, reads its new pages in turn, one for about 68 records, and writes one file. Those stay after an erasure, up to 256 MiB a name. A pass may read all the pages since the last sweep, where it stopped at 256.
