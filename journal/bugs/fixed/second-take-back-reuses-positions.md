# A second take-back used the positions of the first

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup's fixes.
- **Showed:** An index was lost twice with no pass between. Both recovered logs went on at the same position, so a cursor of the first read the second. A `begin-again` after a take-back went lower.
- **Cause:** The position came from the copy alone.
- **Fix:** Each recovery notes its position in `copy/resumed/` of the bucket, and goes on 2³⁴ beyond the last. The clock could not serve, since an idle repository's copy can be of any age.
- **Test:** `TestNoRecoveryUsesThePositionsOfAnother` in `bucketcopy`.
- **Cost:** One small key for each recovered name. After 32 recoveries with no pass between, the log has reached the copy's positions.
