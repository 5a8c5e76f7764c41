# A long export from the backup ended the copying

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** An export of over 5 s exited 0, and every later pass was refused.
- **Cause:** The command marks a long answer with a swap, and any swap claimed the copy.
- **Fix:** The mark of an answer claims nothing.
- **Test:** `TestReadingAndMistypingLeaveACopyAlone`.
- **Cost:** None.
