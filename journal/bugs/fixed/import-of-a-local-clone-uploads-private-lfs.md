# The import of a local clone uploaded LFS objects that none of its refs reach

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** With a shared `lfs.storage`, the import of a clone of one branch sent the objects of the original's other branches.
- **Cause:** [The history was walked](import-publishes-lfs-of-an-alternate.md) only if there were alternates. A local clone has none, and links every object.
- **Fix:** It is walked whenever `lfs.storage` is set.
- **Test:** `TestImportOfALocalCloneTakesOnlyItsOwnLFSObjects` in `internal/admin`.
- **Cost:** That walk.
