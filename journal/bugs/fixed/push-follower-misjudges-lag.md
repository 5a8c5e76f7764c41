# `--push --follow` deleted a restored branch, and stopped copying a forced one

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** A second independent check of the fixes to the mirror.
- **Showed:** A branch that was deleted on both sides, and restored on the other host, was deleted again. After a `--force` beside it, a follower never copied a busy branch again, which was a regression.
- **Cause:** It did not count a ref that both sides lacked as equal, and did count one that it had left alone.
- **Fix:** A value is lag only if Kedge had it since that ref was last equal on both sides.
- **Test:** `TestPushLeavesARestoredBranchThatBothSidesHadDeleted` and `TestPushGoesOnAfterAForcedPassBesideIt` in `internal/admin`.
