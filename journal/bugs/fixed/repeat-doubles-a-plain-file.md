# A repeated squash or rebase could double lines in any file

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients and connectors, on 9bc05f7a.
- **Showed:** Beside a run of blank lines, each repeat added its lines again: 2 of about 120 random repeats. 61fd4104 does so too.
- **Cause:** A repeat was recognised only by an empty merge. Among equal lines the two diffs can put the change in different places, as they do in Git.
- **Fix:** If the branch seems to have the change already and the merge would still alter the file, the log is asked. The repeat conflicts if that source has landed and has not been reverted. Other landings read no events. [What is left](union-misjudges-a-repeat.md).
- **Test:** [A record of landings](../../decisions/record-what-landed.md) has since replaced this fix. `TestRepeatedLandingChangesNothingWhateverTheBranchHasBecome` and `TestRevertedChangeLandsAgainOnlyAsANewCommit` in `lab/e2e`.
