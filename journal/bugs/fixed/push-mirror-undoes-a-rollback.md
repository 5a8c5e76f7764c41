# `--push` undid a rollback that was made on the other host

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** The bad commit came back, with status 0.
- **Cause:** A value that Kedge never had was replaced if that dropped no commit.
- **Fix:** Only the log decides. A follower also refuses a value that is older than the one that it saw arrive. [A new process needs the same work folder.](push-mirror-has-no-record.md)
- **Test:** `TestPushLeavesARollbackOnTheOtherHost` in `internal/admin`.
- **Cost:** A host that is behind by values which the retained log lacks needs one pass with `--force`.
