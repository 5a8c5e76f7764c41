# A purge ends `--keep` early for a stranger with an erased fork's name

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the fixes to purges.
- **Shows:** A fork is erased, and a stranger takes its name. If the parent is purged while the copy still lists that fork, the copy deletes at once the packs that the source has collected from the stranger. It keeps all that any of its own logs needs.
- **Cause:** The copy has to delete [the erased fork's files](../fixed/copy-keeps-an-erased-forks-secret.md), and knows them only by their name.
- **Left:** Nothing was built. Neither bucket records the generation at which the fork ended, so the copy would have to search each such pack and record for the banned objects, and for deltas on them.
- **Test:** `TestPurgeLeavesInTheCopyWhatAnErasedForksSuccessorHasCollected` in `bucketcopy`, expected to fail.
