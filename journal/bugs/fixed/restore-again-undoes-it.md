# An interrupted `kedge repo restore` advised a second run, which undid the first

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** The command was interrupted after its push had arrived, and said that it could be run again. The second run put the force-pushed commit back, with status 0.
- **Cause:** A restore is itself a force-push, and so the last one. The advice after an interruption or a broken connection was that of all commands.
- **Fix:** Every failure of the push says that it may have been made, and names the `--at` with which a second run gives the same value. The help says that a run without it may undo an earlier one, which is how a restore is undone on purpose.
- **Test:** `TestUnansweredRestoreOfARefSaysHowToRepeatIt` in `internal/admin`.
