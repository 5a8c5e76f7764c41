# A rescue can give a ref the value of a refused push

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** The manual, which admits it.
- **Showed:** A record of the log is lost with no copy. A later push that was refused for its old value is taken for accepted. The export says that refs may be wrong, and exits with status 3.
- **Cause:** Records hold no verdicts, and the lost one may have given the ref that old value.
- **Fix:** Both histories leave the same files, so no rescue can know. A matching old value proves nothing either, since the lost record may have moved the ref. So every ref whose value changed after the first gap is left out, and listed with its likeliest value in `unproven-refs`. The export has its objects. An earlier attempt only named such refs, and an import took them all the same.
- **Cost:** The operator must check that file and apply it.
- **Test:** `TestRescueGivesNoRefTheValueOfARefusedPush` and `TestRescueNamesEachDoubtfulRefAndKeepsItsValues` in `maintain`. The tests of how much is rescued now count the listed guesses too.
