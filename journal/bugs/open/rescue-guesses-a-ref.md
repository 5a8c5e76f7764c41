# A rescue can give a ref the value of a refused push

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** The manual, which admits it.
- **Showed:** A record of the log is lost with no copy. A later push that was refused for its old value is taken for accepted. The export says that refs may be wrong, and exits with status 3.
- **Cause:** Records hold no verdicts, and the lost one may have given the ref that old value.
- **Fix:** None is possible: both histories leave the same files. Believing no such push would drop every accepted one that followed the lost record.
  So the export now names each ref whose value rests on a guess, with its candidates, and keeps those under `refs/rescued/`. A later push from the guessed value ends the doubt. The ref itself still gets the likelier value.
- **Test:** `TestRescueNamesEachDoubtfulRefAndKeepsItsValues` passes. `TestRescueGivesNoRefTheValueOfARefusedPush` in `maintain` is expected to fail.
