# A copy of a copy stopped once a busy repository had been collected

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [an earlier fix](copy-misses-an-expired-rollback.md), before its release.
- **Showed:** Each pass from the first copy to the second failed, and said that the log did not reach back far enough.
- **Cause:** At level 8 a pass wants proof that a log continues the copy's, and a copy has no fingerprints.
- **Fix:** The first copier has had that proof for each index that it wrote. So while nothing else has used the first copy, the second compares the states and the refs, as below level 8.
- **Test:** `TestCopyOfACopyFollowsALogThatHasGoneFarOn` in `bucketcopy`.
