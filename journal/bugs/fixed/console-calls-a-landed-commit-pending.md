# The console shows a commit of `main` as yet to land there

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** Its page says "To land on main", and that a check is pending, if no report names that very commit. That is so of all older history, and of each commit inside a queue's candidate.
- **Cause:** The page lists the required checks whether or not the target has the commit.
- **Fix:** The page asks the lander whether the target has the commit, as a comparison does, so it knows of squashes and rebases too. It then says "Landed on main", and lists no pending check. Nor does Compare.
  With no target given, that of a waiting commit or of a candidate is its own branch, and not the default one.
- **Cost:** Where the target requires checks, the page reads the target's commits back to this one. It does not for one that is over 10,000 generations behind, since people open old commits all the time.
  It then says that it cannot tell, and links to Compare, which can.
- **Test:** `TestCommitOfABranchIsNotShownAsYetToLandOnIt` and `TestPageOfAnOldCommitDoesNotReadAllThatCameAfter` in `console`. The script is `console-calls-a-landed-commit-pending.sh`.
