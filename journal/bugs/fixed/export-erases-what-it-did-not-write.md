# A failed export erased whatever else had been put into its folder

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** Interrupting a slow export into an empty `backups/` deleted a finished backup and the user's notes there.
- **Cause:** It looked once that the folder was empty, and on failure removed all that was in it.
- **Fix:** It works in a subfolder of its own, `unfinished-export`, and removes only that. At the end it moves its files up, over nothing,
  and `HEAD` last.
- **Test:** `TestFailedExportErasesOnlyItsOwn` in `internal/admin`.
