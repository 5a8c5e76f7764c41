# A reverted landing conflicted in an ordinary file

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the fixes to mirrors and landings, on 15de523e.
- **Showed:** If another commit had added one of its lines elsewhere, it could not land again: 4 of 700 random histories.
- **Cause:** [The check for repeats](repeat-doubles-a-plain-file.md) took the other's line for the landed one.
- **Fix:** Of later changes to those lines' numbers, only the steps back count.
- **Test:** [A record of landings](../../decisions/record-what-landed.md) has since replaced this fix. `TestRepeatedLandingChangesNothingWhateverTheBranchHasBecome` and `TestRevertedChangeLandsAgainOnlyAsANewCommit` in `lab/e2e`.
