# The copier gave up on a brief SlowDown

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** Three seconds of 503 failed a pass, and ended `--follow` if they came at its start.
- **Cause:** Three loops each repeated a swap at once, a fixed number of times.
- **Fix:** The store's wrapper repeats a swap that was turned away, after pauses. For any other failure that may pass, the copier has one loop, with growing pauses.
- **Test:** `TestSwapOutlastsABriefOutage`.
- **Cost:** None.
