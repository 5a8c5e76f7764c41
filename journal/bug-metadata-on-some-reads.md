# Pushes time out if only some reads of the store have an object's metadata

2027-01-05. **Partly fixed.** Class: broken promise.

- **Showed:** Staged in `commit`, under a fake clock. When half of all reads lost their metadata, 244 of 300 pushes timed out. When it was altered, all did. Nothing is lost, and no such store is known.
- **Cause:** It came with [tags](bug-write-that-lands-twice.md). A tag that the committer has not seen before looks like a late write, so it writes the record again.
- **Fix:** A value that has not the form of a tag counts as none. So a store that always changes its case, quotes it, repeats it or cuts it short works as one that keeps no metadata, and lacks the guard as that does.
  `kedge bucket check` makes 32 reads at once, and fails if only some have the tag. A server does not check this when it starts.
- **Open:** A store that drops or alters the tag on only some reads. To take an untagged first look for any tag would drop the guard after a restore from a backup without metadata.
- **Test:** `TestPushLandsThoughSomeReadsLackMetadata` in `internal/log/commit`, expected to fail. `TestTagThatTheStoreAltersCountsAsNone` in `internal/bucket`, and `TestEachCheckCatchesAFlaw` in `internal/bucket/fitness`.
