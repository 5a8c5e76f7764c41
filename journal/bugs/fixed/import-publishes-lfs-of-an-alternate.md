# An import uploaded the private LFS objects of an alternate

2027-01-09. **Fixed.** Class: security.

- **Found by:** A third independent check of the fixes to the mirror.
- **Showed:** The import of a clone made with `--reference` uploaded objects that none of its refs reach. This was a regression, except where the two share `lfs.storage`.
- **Cause:** Imports [had begun to look in alternates](lfs-of-alternates-and-wrong-sizes.md), and counted the pointers of every blob that Git could read.
- **Fix:** Imports no longer look there. If the source has alternates, they walk its history, and take from `lfs.storage` only what its refs reach.
- **Test:** `TestOnlyAMirrorTakesLFSObjectsFromAlternates` in `internal/admin`.
