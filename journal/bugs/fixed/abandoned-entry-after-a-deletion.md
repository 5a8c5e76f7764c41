# A push whose upload had been swept was refused as "repository not found"

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** The simulation, with seed 16777239, before format 5 was released.
- **Cause:** Format 5 logs `Abandon` in place of such a push. That has no `Since`, so under a name that had once been deleted it was judged to be for the earlier repository, and not stale.
- **Fix:** `Abandon` outlasts a deletion.
- **Test:** `TestEntryWhoseFilesAreGoneIsStaleEvenAfterADeletion` in `wal`.
