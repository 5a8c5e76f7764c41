# Protocol v0 cannot delete an idle branch through the active view

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of [the guard that causes it](prune-through-the-active-view.md).
- **Showed:** With 2,100 branches, the advised fetch by name never helps. It worked before that guard, which stays because it prevents a loss.
- **Cause:** While all branches are listed, a fetch in v0 logs no use of one.
- **Left:** Log that use. There was no time to try it.
- **Test:** `TestProtocolV0DeletesAnIdleBranchThatItHasFetched` in `lab/e2e` is expected to fail.
