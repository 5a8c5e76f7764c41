# A cache evicted the only copy of a file that the bucket had lost

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** [The cache's design](../../decisions/one-cache.md), which admits it.
- **Showed:** The bucket lost a pack, and a server that knew of that went on serving it. Once other reads had filled its cache, the pack was gone there too.
- **Cause:** Eviction knew nothing of losses.
- **Fix:** From when a server confirms a loss until that ends, its cache evicts no block of the file from the disk, and removes no earlier run's copy of it. Of a damaged file that is larger than half the cache, it keeps only the range that was first found damaged. Before a loss is known a cache is disposable, as ever.
- **Not chosen:** The server could put the file back. But that can bring back what a purge has just swept, which `kedge repair` already guards against, and it would hide a failing store from its operator.
- **Test:** `TestCacheKeepsTheOnlyCopyOfALostFile` in `maintain`, and `TestKeptFileOutlastsOtherReadsAndRestartsUntilItIsReleased` in `cache`.
- **Cost:** Lost files can fill the disk's limit. Other reads then go through the tier in memory until the repair.
