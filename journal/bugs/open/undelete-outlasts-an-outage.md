# An undelete takes over a minute to be refused while the store holds its swaps

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** It took about 72 s, where 15 are promised. With every write held, as on a full Ceph, it took 18.
- **Cause:** It waits for a checkpoint, with no deadline while reads work, and upkeep tries that again after each unknown outcome.
- **Left:** Not reached.
- **Test:** `TestUndeleteIsRefusedInTimeWhileSwapsAreHeld` in `lab/e2e` is expected to fail.
