# An undelete takes over a minute to be refused while the store holds its swaps

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** It took about 72 s, where 15 are promised. With every write held, as on a full Ceph, it took 18.
- **Cause:** It waits for a checkpoint, with no deadline while reads work, and upkeep tries that again after each unknown outcome.
- **Fix:** A checkpoint may rightly take long, so the wait has no deadline. Instead it makes [trials of the repository's writes](part-of-the-store-is-full.md), after 1.5 s and then every 3 s, and ends if they have failed for 9 s. A fork's and a restore's wait is the same one.
- **Cost:** Five small calls for each trial.
- **Test:** `TestUndeleteIsRefusedInTimeWhileSwapsAreHeld` in `lab/e2e`, and [the test of every route](every-route-in-every-outage.md).
