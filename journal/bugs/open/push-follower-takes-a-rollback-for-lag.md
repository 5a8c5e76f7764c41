# `--push --follow` can undo a rollback of a ref that it is leaving alone

2027-01-09. **Open.** Class: lost data.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** Both sides change a ref, and the follower leaves it. The other host then goes back to a value that Kedge has had since the follower last saw the two equal, or since it began. The follower overwrites or deletes the ref. Kedge keeps that value for the retention window.
- **Cause:** That looks the same as a `--force` that another process has run beside it.
- **Fix:** Not made. To leave every such value alone [stopped the copying of a forced branch](../fixed/push-follower-misjudges-lag.md). To tell the two apart needs [a record of what was copied](push-mirror-has-no-record.md).
- **Test:** `TestPushLeavesARollbackToAValueThatItNeverCopied` in `internal/admin`.
