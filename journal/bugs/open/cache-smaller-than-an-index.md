# A cache that cannot hold the indexes in use refuses requests

2027-01-05. **Open.** Class: broken promise.

- **Found by:** [An independent check of faults that had been described, but never staged](../../reviews/faults-without-a-script.md).
- **Showed:** A server with `--cache-limit=1MiB --memory=256MiB` refused a full clone of 1.3 million objects, and said only "try again shortly". A full cache is promised to cost only time. No answer was wrong, and it went on serving other requests.
- **Cause:** The blocks of a pack's index that have been read stay in place until its replica is evicted: on the disk, or else in an eighth of `--memory`. When both are full of such blocks, the next is refused. By reading, so is a ref table that fits neither.
- **Fix:** Only the refusal: it now says that the cache has no room, and names `--cache-limit`.
- **Tried:** Copying from a block that cannot be kept. The test's 300 lookups then succeeded, but read 254 MB from the bucket for a pack of 2 MB. At that rate 1.3 million lookups would read a terabyte, at any reader's wish,
  and hang where they now fail. It was not kept. A real fix must evict the blocks of an open index, which readers use in place and without a lock.
  Those in memory could be evicted safely, but that is no help: lookups are random, and each miss reads a block of 256 KiB to check its hash.
- **Test:** `TestCacheThatIsTooSmallCostsOnlyTime` in `internal/replica`, expected to fail. `TestCacheThatIsTooSmallIsNamed` checks the words.
