# Protocol v0 cannot delete an idle branch through the active view

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of [the guard that causes it](prune-through-the-active-view.md).
- **Showed:** With 2,100 branches, the advised fetch by name never helps. It worked before that guard, which stays because it prevents a loss.
- **Cause:** While all branches are listed, a fetch in v0 logs no use of one.
- **Fix:** That use is logged. From format 8 the guard is off in a repository that has never had over 4,096 branches and tags.
- **Left:** Protocol v0 names commits and not branches, and sends no request at all if the client has the commit. So nothing is logged then, or if the commit is an active ref's, or over 32 branches have it. `URL/only/refs` works.
  To pass every deletion of a single ref would bring back the loss for a `--prune` whose pattern has one idle ref, which is the same bytes.
- **Test:** `TestProtocolV0DeletesAnIdleBranchThatItHasFetched` in `lab/e2e`. Its last case is expected to fail.
