# A deletion that has lost its pin ends the checks of the name's living repository

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** `kedge verify` reports such a deletion until its window ends, by default for a week, if the name is in use. For that time it checked none of the living repository's refs, objects or LFS objects. The operator had been told to expect the failure.
- **Cause:** Pins were checked second, and `verify` ends at its first finding.
- **Fix:** They are checked last.
- **Test:** `TestUnpinnedDeletionHidesNoLossOfItsSuccessor` in `maintain`.
