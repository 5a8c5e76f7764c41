# One LFS object that was lost behind its link failed every pass

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the mirror.
- **Showed:** No ref was ever copied.
- **Cause:** Only a refusal within the batch was known as an absence.
- **Fix:** A link that is not found, or gives other bytes, is one too. An object that the error does not name is asked for by itself.
- **Test:** `TestLFSObjectThatIsLostBehindItsLinkHoldsUpNothing` in `internal/admin`.
- **Cost:** None.
