# Protocol v0 cannot delete an idle branch through the active view

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the guard that causes it](prune-through-the-active-view.md).
- **Showed:** With 2,100 branches, the advised fetch by name never helps. It worked before that guard, which stays because it prevents a loss.
- **Cause:** While all branches are listed, a fetch in v0 logs no use of one.
- **Fix:** Under [the one rule for pruning](../../decisions/one-rule-for-pruning.md) a lone deletion always passes, and the refusal of several names an option that works in any protocol.
- **Test:** `TestPushOfSeveralRefsDeletesOnlyThoseInUse`.
