# A second `kedge repo restore` puts the bad commit back

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** Run again, as after a lost answer, the command undid the first run, with status 0. If the first had only made a deleted ref again, the second dropped the commits since.
- **Cause:** It undid the latest forced update, and a restore is one.
- **Fix:** A restore marks its push, and a later one that meets that mark first changes nothing. See [the decision](../../decisions/second-restore.md).
- **Test:** `TestSecondRestoreChangesNothing` in `internal/admin`.
