# `--push` sent no LFS objects for refs that the other host had already

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** A host that had been seeded with `git push --mirror` never got them, and the pass exited with 0.
- **Cause:** Only the pointers of refs that differed were looked at.
- **Fix:** Both directions share one search of the whole history. The objects are first offered without their bytes, so those that the host has are not downloaded. A host with no LFS gets the refs, and status 3.
- **Test:** `TestPushSendsTheLFSObjectsOfRefsThatAreThereAlready` in `internal/admin`.
- **Cost:** Two runs of Git LFS for each batch of 100 with a new object.
