# An export at the position of a deletion gave the refs of the name's next repository

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round.
- **Showed:** Once the name was used again, `export --at` the deletion succeeded with no refs, or with those of a later fork.
- **Cause:** Bundles allowed the position just before a repository began.
- **Fix:** A bundle, and a rescue, refuse what is before the oldest readable position, and name `kedge repo undelete`.
- **Test:** `TestPositionOfADeletionIsNotItsSuccessors` in `internal/admin`.
