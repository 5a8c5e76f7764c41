# A server whose disk refused its copy read the bucket for as long as it was in demand

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the copy that demand builds, and of seven other fixes](../../reviews/checked-copies-and-marks.md).
- **Showed:** A disk reported free room, and took no file. 100 listings of a repository of 6 MiB had 94 MiB read. Those blocks went to memory, which is all that requests then have for theirs.
  Next door, a block that the bucket had damaged was read again every second: 78 MiB for 100 listings.
- **Cause:** A step of [the copy](never-warms.md) that failed was followed by another a second later.
- **Fix:** After a step that the disk refuses, the server copies nothing for ten minutes. It leaves a damaged pack for as long.
- **Test:** `TestCopyThatTheDiskRefusesIsPutOff` and `TestCopyOfAPackThatTheBucketHasDamagedIsPutOff` in `replica`.
- **Cost:** That one step can still evict 2 MiB. A disk that is mended waits up to ten minutes for its copy.
