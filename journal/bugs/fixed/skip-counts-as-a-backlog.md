# Pushes are refused as too many after a log has skipped positions

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/checked-forks-and-catalogs.md).
- **Showed:** After `POST ~/skip` on a repository that exists, which the guide advises before `git push --mirror`, each push got 503 until a checkpoint had been written.
- **Cause:** A replica counted 1 KiB of memory for each position after the checkpoint. A skip adds three trillion.
- **Fix:** It counts entries. The state remembers each skip since its checkpoint, whatever the verdict.
- **Test:** `TestSkippedPositionsAreNoBacklog` in `admin`.
