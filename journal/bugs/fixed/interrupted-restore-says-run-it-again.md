# An interrupted restore advised a repeat, and did not say that it had been made

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `interrupted-restore-says-run-it-again.sh`.
- **Showed:** `kedge import --replace` of an export that had bans got SIGINT during its purge. It said that nothing was damaged, and that it could be run again. The repeat deleted a branch that had been pushed in between.
- **Cause:** The bans were carried after the part of the command whose errors tell of the restore.
- **Fix:** They are inside it, so every failure after the restore names its position. And [a repeat is now safe](repeated-restore-deletes-later-pushes.md), and finishes the purge.
- **Test:** `TestRepeatOfAnInterruptedRestoreKeepsThePushesSince` in `admin`.
