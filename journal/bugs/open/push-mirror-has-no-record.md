# A `--push` that is started again does not know what it had copied

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** It undoes a rollback on the other host to a value that the ref once had in Kedge, since that looks like lag. By reading: if the repository in Kedge has been replaced by one that shares a commit with the other host, it also sends that one's new refs. A follower that keeps running holds both back.
- **Cause:** `--push` needs only a token that may read, so it can record nothing in the log, and the other host has no place for a record.
- **Fix:** Not made. It needs a record in Kedge's log for each other host, and a token that may write it.
- **Test:** `TestPushThatIsStartedAgainLeavesARollback` in `internal/admin`.
