# A late write can leave a purged pack in the bucket's copy

2027-01-09. **Open.** Class: security.

- **Found by:** [The round's final check](../../reviews/round-ended.md), on ccd516e0. 61fd4104 has it too.
- **Showed:** After 1 of 141 purges under faults, the copy still had the secret's pack. It was not served. That run's buckets were not kept, so its cause is inferred.
  In a later run, on d37305e8, one purged pack was still in the source's own bucket after 92 s. That was not traced. That purge ran while the store's writes landed late, which would explain it.
- **Cause:** A purge is carried once, and deletes only what the source then lacks. A write that was given up and repeated can land after the purge.
  In the source, that makes the pass spare the pack: this was staged with processes. In the copy, it puts the pack back: the test shows this.
- **Left:** Nothing was built, for want of time. Each pass could search a purged repository's newly swept files for the purged ids. That would be a new way to delete from the backup, and no time was left to have it checked.
  By the code, ordinary pruning removes the pack after one or two `--keep`.
- **Test:** `TestPurgedPackThatLandsLateInTheCopyIsDeleted` is expected to fail. It also shows that a second purge removes the pack.
