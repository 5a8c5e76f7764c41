# A commit of purged content held up its branch

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** An independent check of checks and landing.
- **Showed:** On a busy branch it got 504 after 12 s, and not 422. Others' commits waited as long.
- **Cause:** The stacker checked landings one by one only after a malformed pack, so it made the same stack again and again.
- **Fix:** It does so after any refusal that is not the log's.
- **Cost:** None.
- **Test:** `TestLandingOfPurgedContentIsRefusedAlone`.
