# A `--push` that has lost its work folder does not know what it had copied

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** Each new process undid a rollback on the other host to a value that the ref once had in Kedge, since that looks like lag. If the repository in Kedge had been replaced by one that shares a commit with the other host, it also sent that one's new refs.
- **Cause:** `--push` needs only a token that may read, so it can record nothing in the log. On the other host it may write only the refs that it copies.
- **Fix:** A file in the work folder records what was copied. Without it, a pass that finds another value on the host changes nothing, names the ref and fails, until one is given `--adopt`. See [the decision](../../decisions/mirror-destroys-nothing.md).
- **Test:** `TestPushThatHasLostItsWorkFolderLeavesARollback`, `TestPushThatIsStartedAgainLeavesARollback` and `TestPushGoesOnFromARecordThatIsOldOrDamaged` in `internal/admin`.
