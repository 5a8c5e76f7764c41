# A peer said that it had written an earlier build's list of files in use, and had not

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the copy that demand builds, and of seven other fixes](../../reviews/checked-copies-and-marks.md).
- **Showed:** A peer was asked for lists that have no [number](late-list-of-files.md), as a server that cannot write sends them before it is upgraded. It wrote only those that sorted after the stored one.
  So a sweep could take a pack that a clone was reading, and a list that was only renewed lapsed.
- **Cause:** Lists were compared as text, with or without a number.
- **Fix:** One with no number is always written, as before.
- **Test:** `TestPeerWritesEveryListOfAnEarlierBuild` in `maintain`.
- **Cost:** Until every server is upgraded, a late list can still replace a newer one, if an earlier build sends it or writes it.
