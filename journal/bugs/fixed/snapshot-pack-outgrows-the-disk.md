# If the snapshot pack does not fit the disk, gc fails

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/checkouts-and-caches-checked.md), with 172 MB of layers, and a cache on a disk of 64 MB.
- **Showed:** Each `gc` failed with "the disk has no room for temporary files". `/readyz` failed for a moment in some tries, and 6 of 27 pushes of over 5 MB were refused.
- **Cause:** A layer is written whole to a scratch file, and its size is not bounded by the cache's capacity. `collectAll` returns that error, so the sweep is never reached.
- **Fix:** A derived file may take half of the cache's capacity. A layer that would take more is left unmade, as one of too many objects is, and so is any file that finds the disk full.
- **Test:** `TestUpkeepDoesWithoutASnapshotPackThatOutgrowsTheCache` in `maintain`.
