# An honest revert in a busy lock file stopped a queue

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** While a revert of one line waited, 1,000 commits changed other lines of that file of 2 MB. From then on each step of the queue timed out, and nothing landed.
- **Cause:** The check for a stale revert merged the file at each of those commits, each with a budget of its own, and twice in a step.
- **Fix:** It [looks for an excerpt of the change](../../decisions/stale-reverts.md), and merges only where that is missing. It has one budget, and a step does it once.
- **Test:** `TestRevertIsRefusedOnlyIfItsChangeHasGoneAndComeBack` in `land` counts the merges.
