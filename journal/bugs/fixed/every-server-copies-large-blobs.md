# Every server that was in demand copied the large blobs

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the copy that demand builds, and of seven other fixes](../../reviews/checked-copies-and-marks.md).
- **Showed:** The fourth server in a repository's ranking read a blob of 17 MiB that nobody had asked for. The build of 2026 promised that only the first three do.
- **Cause:** [The copy](never-warms.md) took every pack.
- **Fix:** The other servers leave out the packs of large blobs, and pushes whose tail is all but their large blobs. Large blobs that share a pack with much else are still copied, unless a repack sets them apart.
- **Test:** `TestOnlyTheFirstThreeServersCopyLargeBlobs` in `replica`.
