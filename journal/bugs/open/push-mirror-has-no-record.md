# A `--push` that has lost its work folder does not know what it had copied

2027-01-09. **Partly fixed.** Class: wrong answer.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** Each new process undid a rollback on the other host to a value that the ref once had in Kedge, since that looks like lag. If the repository in Kedge had been replaced by one that shares a commit with the other host, it also sent that one's new refs.
- **Cause:** `--push` needs only a token that may read, so it can record nothing in the log. On the other host it may write only the refs that it copies.
- **Fix:** A file beside the cache has the repository's id, and each ref's last value on the other host. Processes that share the work folder share it. The log still explains a later value, so a kill between a push and its record stops nothing.
- **Left:** The first pass in a new work folder. Lag and a rollback then leave both sides in the same state. So nothing but a record can tell them apart.
- **Tried:** With no record, every differing value was left alone. The rollback then stayed. But so did plain lag: with a new folder for each run, the second run failed on one new commit.
  So did `TestPushGoesOnFromARecordThatIsOldOrDamaged`. That breaks the promise that a mirror resumes after the loss of its folder, and was not kept.
  [A record in the bucket](../../decisions/push-record.md) was built, brought five regressions, and was undone.
- **Test:** `TestPushThatIsStartedAgainLeavesARollback` and `TestPushGoesOnFromARecordThatIsOldOrDamaged` in `internal/admin`. `TestPushThatHasLostItsWorkFolderLeavesARollback` is expected to fail.
- **Cost:** Each pass that pushes or lists writes and syncs the whole file. After the repository has moved to another cluster, its `--push` may need one `--force`.
