# A repeated raise to level 10 did not finish the notes of the audit trail

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** `bucket format 10` was killed while it wrote them, and its repeat exited with 0. Until the next sweep, the loss of an older file went unnoticed.
- **Cause:** They were written only by the run that changed the level.
- **Fix:** Every run that names level 10 writes those that are lacking.
- **Test:** `TestRepeatedRaiseWritesTheNotesThatTheFirstDidNot` in `cmd/kedge`.
