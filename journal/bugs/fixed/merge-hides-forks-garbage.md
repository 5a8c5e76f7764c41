# After a merge, `kedge repo gc` again left a secret in a fork that had inherited it

2027-01-05. **Fixed.** Class: security.

- **Found by:** Not recorded.
- **Showed:** A fork forced a commit away and waited out the window. The sweep of idle repositories visited it. Then `kedge repo gc` ended with status 0, and the commit was still stored and served, however often it was run.
- **Cause:** The sweep leaves a borrowed pack shared if most of it is live, and records the fork as clean. [The first fix](secret-stays-in-fork.md) had a requested collection
  look at borrowed packs all the same. But a merge copies such a pack into one of the fork's own, which then passed for clean.
- **Fix:** In a repository that has ancestors, a requested collection takes no pack for clean. That also mends forks that have such a record already.
- **Test:** `TestRequestedCollectionOfAForkRemovesWhatAMergeHasCopied` in `internal/repo/maintain`.
- **Cost:** Each requested `gc` of a fork, or of an undeleted repository, marks everything.
