# `kedge repo gc` succeeded, and kept garbage that a push or a rival had saved meanwhile

2027-01-05. **Fixed.** Class: security.

- **Found by:** Not recorded for the first case; [an independent check](../../reviews/checked-later-upkeep-fixes.md) found a later one.
- **Showed:** While `gc` was marking, a push brought a delta on a file that had been forced away. The collection reported that file dropped, and it was still stored and served.
  The same happened if another server's collection, with an earlier horizon, staged it meanwhile.
- **Cause:** The rescue keeps all that later packs rest on. The collector knew, and left it to the next collection without a word.
- **Fix:** A requested collection makes another pass if it rescued anything, if another server ended it, or if a pack that it does not know has come among the old ones.
  After three passes it gives up, and its result has `held_back`.
  At first a rival's pack was not noticed if pushes were waiting to be folded at the survey. Now any unknown pack ahead of the condemned ones is.
  A push that brings the garbage along in its own pack has pushed it anew.
- **Test:** `TestRequestedCollectionRemovesWhatAPushRestedOnMeanwhile`, `TestRequestedCollectionRemovesWhatARivalStagedMeanwhile`, `TestRivalsPackIsNoticedThoughPushesWaitToBeFolded` and `TestCollectionThatPushesKeepOutrunningSaysSo` in `internal/repo/maintain`.
  The further pass hides what two older tests look for, so `TestSweepDoesNotVouchForWhatItRescued` looks for it in a collection of one pass.
- **Cost:** Such a `gc` can take three times as long, and counts an object once for each pass that found it.
