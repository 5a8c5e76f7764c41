# A cache that cannot hold the indexes in use refuses requests

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of faults that had been described, but never staged](../../reviews/faults-without-a-script.md).
- **Showed:** A server with `--cache-limit=1MiB --memory=256MiB` refused a full clone of 1.3 million objects, and said only "try again shortly". A full cache is promised to cost only time. No answer was wrong, and it went on serving other requests.
- **Cause:** The blocks of a pack's index that have been read stay in place until its replica is evicted: on the disk, or else in an eighth of `--memory`. When both are full of such blocks, the next is refused. By reading, so is a ref table that fits neither.
- **Fix:** A block of an index is pinned only while there is room: within a quarter of the cache, for a pack of over 32 MiB. Any other is copied from and checked, like a block of entries, and may be evicted.
  A ref table that fits neither the disk nor the memory is read in the same way. See [the day](../../decisions/reading-a-day.md).
- **Cost:** A cache that cannot hold even the blocks in use is slow. When this was first tried, the test's 300 lookups read 254 MB from the bucket for a pack of 2 MB, and the fix was left out for that.
  But a day's indexes take 3.1 GB, of which requests use little, so refusing was the worse choice.
- **Test:** `TestCacheThatIsTooSmallCostsOnlyTime` and `TestTableThatFitsNeitherDiskNorMemoryIsRead` in `internal/replica`.
