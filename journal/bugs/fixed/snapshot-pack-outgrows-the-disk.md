# If the snapshot pack does not fit the disk, gc fails

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/checkouts-and-caches-checked.md), with 240 MB of files of 200 KB on the default branch, and a cache on a disk of 200 MB.
- **Showed:** Each `gc` failed with "the disk has no room for temporary files", and the bucket grew to 605 MB. `kedge repo sweep` deleted nothing. A purge and clones worked.
  On a disk of 64 MB, `/readyz` failed for a moment in some tries, and 6 of 27 pushes of over 5 MB were refused. The last release fails `gc` there too.
- **Cause:** A layer is written whole to a scratch file, and its size is not bounded by the cache's capacity. `collectAll` returns that error, so the sweep is never reached.
- **Fix:** A derived file may take half of the cache's capacity. A layer that would take more is left unmade, as one of too many objects is, and so is any file that finds the disk full.
- **Test:** `TestUpkeepDoesWithoutASnapshotPackThatOutgrowsTheCache` in `maintain`.
