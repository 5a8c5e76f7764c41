# A cache that was full for a moment stopped copying for ten minutes

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/checked-indexes-and-kept-records.md) suspected it, and [another](../../reviews/checked-sealed-bytes-again.md) showed it.
- **Showed:** In a staged test, other files took the cache's last room while a step of [the copy](never-warms.md) was on its way. The room came back, and the next step was refused.
- **Cause:** Any block that did not stay was blamed on [a disk that refuses](copy-on-a-refusing-disk.md).
- **Fix:** The pause begins only if there is still room for the step. With none, nothing is read anyway. Room that is taken and given back within one step still causes it.
- **Test:** `TestWarmingGoesOnAfterOthersTookTheLastRoom` in `blocks`.
