# A `--push` that had lost its work folder did not know what it had copied

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** The first pass in a new work folder undid a rollback on the other host to a value that the ref once had in Kedge, since that looks like lag. If the repository in Kedge had been replaced by one that shares a commit with the other host, it also sent that one's new refs. A follower went on leaving a ref alone after a `--force` in another work folder.
- **Cause:** `--push` needs only a token that may read, so it can log nothing. On the other host it may write only the refs that it copies. Its record was therefore a file beside the cache.
- **Fix:** [The bucket keeps the record, and one rule reads it.](../../decisions/push-record.md)
- **Test:** `TestPushThatHasLostItsWorkFolderLeavesARollback` and `TestPushGoesOnAfterAForcedPassInAnotherWorkFolder` in `internal/admin`.
- **Cost:** A read and a write of one key for each pass that pushes. A reader can store 512 KiB for each repository, which no limit counts. Against servers of an earlier release there is no record, and the mirror says so.
