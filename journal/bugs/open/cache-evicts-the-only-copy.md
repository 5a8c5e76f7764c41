# A cache evicts the only copy of a file that the bucket has lost

2027-01-09. **Open.** Class: lost data.

- **Found by:** [The cache's design](../../decisions/one-cache.md), which admits it.
- **Showed:** The bucket loses a pack, and a server that knows of that goes on serving it. Once other reads have filled its cache, the pack is gone there too.
- **Cause:** Eviction knows nothing of losses.
- **Fix:** None was tried. Keeping a lost file's blocks would need a bound, since it can be larger than the cache, and would not help before the loss is known. Keep a copy of the bucket, and repair at once.
- **Test:** `TestCacheKeepsTheOnlyCopyOfALostFile` in `maintain` is expected to fail.
