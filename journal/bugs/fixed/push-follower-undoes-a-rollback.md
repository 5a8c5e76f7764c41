# `--push --follow` undid a rollback of a ref that it had always left alone

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** A third independent check of the fixes to the mirror.
- **Showed:** The other host went back to a value that Kedge had before the follower began, and the ref was deleted or overwritten. This was a regression.
- **Cause:** The ref had never been equal on both sides, so the whole log counted as lag.
- **Fix:** Only the log since the first pass counts. [Later values needed a record](../fixed/push-follower-takes-a-rollback-for-lag.md).
- **Test:** `TestPushLeavesARollbackOfARefThatItHasAlwaysLeftAlone` in `internal/admin`.
