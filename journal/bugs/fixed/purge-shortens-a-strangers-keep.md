# A purge ended `--keep` early for a stranger with an erased fork's name

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent reading of the fixes to purges.
- **Showed:** A fork was erased, and a stranger took its name. When the parent was purged, the copy deleted at once the packs that the source had collected from the stranger.
- **Cause:** The copy has to delete [the erased fork's files](copy-keeps-an-erased-forks-secret.md), and knew them only by their name.
- **Fix:** A purge's note has the objects' ids. Under a name that does not ban them, the copy deletes only the packs and records that have one, and the derived files. After an older build's purge, whose notes are empty, it still deletes all. Older builds never read a note's content, so this needs no new format.
- **Cost:** The copier reads the erased forks' packs and records once for each purge.
- **Test:** `TestPurgeLeavesInTheCopyWhatAnErasedForksSuccessorHasCollected` and `TestPurgeFindsTheSecretInAnErasedForksRecordsAndPacks` in `bucketcopy`.
