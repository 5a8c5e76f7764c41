# Deleting a parent hid LFS objects that its fork had accepted

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check of [the fix that caused it](early-fork-serves-a-dropped-lfs-object.md), with `deleted-parent-hides-a-forks-lfs-objects.py`. No release had it.
- **Showed:** A mirror had once dropped a branch with no LFS file. The fork deleted a branch of its own, and the parent was deleted or renamed. The fork's next collection hid that branch's object for good, from its administrators too.
- **Cause:** An ancestor that was gone could not say which objects were its dropped values', so every inherited one was suspect. The test exempted this very case.
  [The repair of a fork's lost table](repair-shows-a-withheld-lfs-object.md) made the same guess, even while the ancestor lived.
- **Fix:** In doubt nothing is hidden. A fork's collection, or its repair, withholds only what a living ancestor names.
- **Cost:** [A fork whose parent is gone can serve a dropped value's object](../open/orphaned-fork-serves-a-dropped-lfs-object.md). A repair reads the withheld pack of each such ancestor. If it cannot, or those values have been forgotten, the objects are served until the fork's next collection.
- **Test:** `TestForkKeepsItsLFSObjectsOnceAParentWithDroppedValuesIsGone` in `admin`, and `TestRebuiltCatalogOfAForkWithholdsNothingThatNoMirrorDropped` in `maintain`.
