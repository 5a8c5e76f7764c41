# A sweep that waited through a restore of the bucket deleted a ref table that was in use

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of forks, and of what holds a file against a sweep](../../reviews/checked-forks.md).
- **Showed:** The bucket was backed up just before a collection's checkpoint, and put back between that collection's plan and its deletions. The repository was then deleted, and had a new checkpoint.
  The sweep took one of that checkpoint's tables, so the repository could not be undeleted.
- **Cause:** A checkpoint takes no position, so the restored log continued the plan's, and its checkpoint was newer. But it was built on the one before the plan's.
  A requested sweep [now waits 10 s](damaged-index-of-swept-pack.md), which made room for that. A routine one always did.
- **Fix:** If the checkpoint has changed since the plan, each page of the sweep spares the present one's files, and all that forks hold.
- **Test:** `TestSweepSparesWhatACheckpointKeepsAfterARestore` in `maintain`.
- **Cost:** In that case, a read of the manifest for each page of keys.
