# A restore during a fork removed the key that says how far the fork sees

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of linking only what has been seen](../../reviews/checked-linking.md).
- **Showed:** The bucket was put back just after a fork had written its key under `forked/`. The fork succeeded without it. Had an older index
  of the parent then been put back, the fork could have read the parent's new LFS objects.
- **Cause:** The key was written once, before the holds, and nothing looked for it again.
- **Fix:** It is listed again after the holds' copies are stored, and written if it is gone. A later restore that removes it removes those copies too,
  and the fork is not logged without them. Only two restores during one fork can still leave it out, and it takes a third to do harm.
- **Test:** `TestForkThatOutlastsARollbackOfTheBucketIsWholeAndSeesNothingLater` in `server`. The key has gone, since [the log names LFS objects](../../decisions/lfs-catalog.md).
- **Cost:** One more listing for each fork.
