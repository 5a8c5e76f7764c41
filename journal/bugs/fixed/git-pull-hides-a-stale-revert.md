# A stale revert landed after a git pull, or a rename

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** Two independent checks. The other's scripts are `stale-revert-outlives-a-git-pull` and `stale-revert-outlives-a-busy-branch`.
- **Showed:** While a revert waited, its change was reverted with Git and brought back. Then someone landed the merge that `git pull` makes, by a fast-forward. The old revert took the change out again.
- **Cause:** The check followed only first parents, and looked only at commits that touched the paths which the revert had been made for.
- **Fix:** It was that check's third patch, so it is [replaced](../../decisions/stale-reverts.md). A revert lands only if it would have merged cleanly, and changed something, at each commit between its parent and the tip.
- **Cost:** A revert is also dropped if its lines were altered for a while and then restored, or if there is too much to read.
- **Test:** `TestRevertIsRefusedOnlyIfItsChangeHasGoneAndComeBack` in `land`.
