# The copy of a promoted rehearsal posted to no webhook

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup's fixes.
- **Showed:** A copier followed a rehearsal's bucket, whose servers then got `--not-a-rehearsal`. Servers on that copy still took themselves for a rehearsal.
- **Cause:** The mark was read only when the copier started.
- **Fix:** Each pass reads it.
- **Test:** `TestCopyOfARehearsalFollowsItsPromotion` in `bucketcopy`.
