# Pushes timed out if only some reads of the store had an object's metadata

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the fixes that nobody else had read](../../reviews/checked-third-fixes.md).
- **Showed:** Staged in `commit`, under a fake clock. When half of all reads lost their metadata, 244 of 300 pushes timed out. When it was altered, all did. Nothing is lost, and no such store is known.
- **Cause:** It came with [tags](write-that-lands-twice.md). A tag that the committer has not seen before looks like a late write, so it writes the record again.
- **Fix:** A value that has not the form of a tag counts as none. So a store that always changes its case, quotes it, repeats it or cuts it short works as one that keeps no metadata, and lacks the guard as that does.
  `kedge bucket check` makes 32 reads at once, and fails if only some have the tag. A server does not check this when it starts.
  Where only some reads have it, the committer remembers each tag that a look has found, and the next record begins with those. That look came before the next version, so the guard is as it was.
  A checkpoint is not made again either: its files must be seen again after a later version. To take an untagged first look for any tag would have dropped the guard after a restore from a backup without metadata.
- **Tests at the time:** `TestPushLandsThoughSomeReadsLackMetadata`, `TestManyPushesLandThoughHalfOfAllReadsLackMetadata` and `TestCheckpointIsInstalledThoughSomeReadsLackMetadata` in `internal/log/commit`.
  `TestTagThatTheStoreAltersCountsAsNone` in `internal/bucket`, and `TestEachCheckCatchesAFlaw` in `internal/bucket/fitness`.
- **Test:** `TestTagThatTheStoreAltersCountsAsNone`, `TestEachCheckCatchesAFlaw`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
- **Cost:** On such a store a record can be written again, at most once for each of its files, and a look that shows no tag guards against no late write.
