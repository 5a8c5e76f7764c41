# An erased repository's empty `hooks/` keys outlast sweeps

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/third-session-checked.md).
- **Showed:** A repository with a webhook was deleted. Two sweeps after its window, none of its files was left, but the hook's marker was.
- **Cause:** Such markers were deleted only when a server joined or left.
- **Fix:** The sweep of a name that has had a deletion deletes them too, by the same rule. Those of a name that was erased earlier go at the next restart, as before.
- **Test:** `TestSweepDeletesTheMarkersOfADeletedRepositorysHooks` in `maintain` failed without the fix.
- **Cost:** One listing in each sweep of such a name.
