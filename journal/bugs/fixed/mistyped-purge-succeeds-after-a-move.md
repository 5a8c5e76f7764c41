# After a move to a copy, a purge of a mistyped name succeeded

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** It printed "Purged", while the repository that was meant still served the secret.
- **Cause:** In a copy an unused name is not at position 0, which was the test for "not found".
- **Fix:** `Index.Unused` is that test.
- **Test:** `TestReadingAndMistypingLeaveACopyAlone`.
- **Cost:** None.
