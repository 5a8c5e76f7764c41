# The console shows a commit of `main` as yet to land there

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** Its page says "To land on main", and that a check is pending, if no report names that very commit. That is so of all older history, and of each commit inside a queue's candidate.
- **Cause:** The page lists the required checks whether or not the target has the commit.
- **Left:** Not reached.
- **Test:** `TestCommitOfABranchIsNotShownAsYetToLandOnIt` in `console` is expected to fail.
