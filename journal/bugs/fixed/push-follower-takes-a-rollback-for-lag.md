# `--push --follow` can undo a rollback of a ref that it is leaving alone

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** Both sides change a ref, and the follower leaves it. The other host then goes back to a value that Kedge has had since the follower last saw the two equal, or since it began. The follower overwrites or deletes the ref. Kedge keeps that value for the retention window.
- **Cause:** That looks the same as a `--force` that another process has run beside it.
- **Fix:** A ref that is left alone stays so if someone changes it again, [unless Kedge has had that value since the last pass](push-mirror-stays-stuck-after-a-repair.md). It is copied again once both sides are equal, Kedge takes its value, or [the record in the work folder](push-mirror-has-no-record.md) shows that a `--force` has replaced it.
  Without a record, that rule had [stopped the copying of a forced branch](push-follower-misjudges-lag.md).
- **Test:** `TestPushLeavesARollbackToAValueThatItNeverCopied` in `internal/admin`.
- **Cost:** Until that exception, a `--force` beside a follower needed its work folder. `TestPushGoesOnAfterAForcedPassBesideIt` gives both one folder.
