# With a slow source, one failure of the target ended the copy of a large file

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** One 500 failed the pass with "storage is unreachable", and the next began the file again.
- **Cause:** The time for which the body was read from the source, to hash it, counted as the target's silence.
- **Fix:** That time is left out.
- **Test:** `TestSlowBodyIsNotSilenceOfTheStore`.
- **Cost:** None.
