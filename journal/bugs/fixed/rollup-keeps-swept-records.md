# `gc` could return while a rollup had a collected object

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the new ways to read the log](../../reviews/new-ways-to-read.md). It was never released.
- **Showed:** A collected file's bytes were still in the bucket after `gc`, in the rollup of the open generation. No server would have handed them out.
- **Cause:** A rollup that is written between a collection's last entry and its checkpoint copies the records that the checkpoint is about to replace. The sweep takes those, and spares the open generation.
  It takes a quiet minute between the two, as when the checkpoint is held up.
- **Fix:** A rollup leaves out the records of closed generations. A fork's pin on a whole generation no longer covers the rollup either.
- **Test:** `TestRollupThatIsWrittenAtAnyStepOfACollectionKeepsNoGarbage` in `internal/repo/maintain`.
