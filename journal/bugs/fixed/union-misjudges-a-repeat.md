# In a `merge=union` file, a repeated landing could be misjudged

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the fix for doubled lines](repeated-squash-doubles-a-line.md).
- **Showed:** A repeated squash doubled a line that it had moved, and brought back one that had since been corrected. A reverted landing got a conflict if someone had added one of its lines elsewhere.
  And the repeat of a reverted merge said "Landed on main as X", where X was the revert.
- **Cause:** A squash or a rebase was recognised by its content, and content cannot tell a revert from an edit. A correction gives the same three texts as a revert that is followed by another's new line.
- **Tried:** Counting lines; then following the landing's lines through the file's later versions; then, after the window, merging again at the commits that had the source's author.
  Independent checks broke each. One version still doubled a line in 2 of 350 random histories, and the patch for that made [honest landings conflict](reverted-plain-file-conflicts.md).
- **Fix:** [The log's state records what has landed.](../../decisions/record-what-landed.md) A repeat changes nothing, and says so.
- **Test:** `TestRepeatedLandingChangesNothingWhateverTheBranchHasBecome`, `TestRevertedChangeLandsAgainOnlyAsANewCommit`, `TestLandingIsKnownAfterTheWindowAndInForksAndUndeletes`,
  `TestLandingIsKnownAfterAnUndelete`, `TestLandingCountsOnlyWhileTheBranchHasItsResult` and `TestNoPartOfALandedSourceLandsAgain` in `lab/e2e`. `TestAStackAgreesWithGit` in `land`.
- **Cost:** A reverted change needs a new commit. A source that builds on a squashed or rebased commit must be rebased first.
