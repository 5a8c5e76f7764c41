# A test's bucket of format 4 outlived the retention window

2027-01-09. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests, also on 4cf4473d.
- **Showed:** A day after the bucket was written, `gc` said that the store's clock had passed the window while no server had counted that long.
- **Cause:** That answer is right. The test needs the bucket's history to be retained, and ran with the default window of a day.
- **Fix:** Servers of the stored buckets retain for a century. No assertion changed.
- **Test:** `TestOldBucketMovesOnWholeAtItsFirstWrite`.
