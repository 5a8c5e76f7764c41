# A squash or a rebase that was pushed again landed twice in a `merge=union` file

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of every promise.
- **Showed:** Others had added lines on both sides of the change, and the repeat added it once more.
- **Cause:** A repeat is known by its unchanged tree, and a union never conflicts.
- **Fix:** Before such a file gets a line of the source that it already has, the source is looked for among the branch's retained landings. If it is there the file conflicts, as any other would.
- **A wrong first fix** asked whenever a union settled a conflict. An independent check showed that it refused a landing that had been reverted, and missed a repeat that merged cleanly.
- **Test:** [A record of landings](../../decisions/record-what-landed.md) has since replaced this fix. `TestRepeatedLandingChangesNothingWhateverTheBranchHasBecome` and `TestRevertedChangeLandsAgainOnlyAsANewCommit` in `lab/e2e`.
- **Cost:** The lines of such a file are counted in each merge.
