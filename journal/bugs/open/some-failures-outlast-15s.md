# In some outages a request takes over 15 s to fail

2027-01-11. **Open.** Class: broken promise.

- **Found by:** The fixes for [throttled reads](../fixed/throttled-read-waits-a-minute.md) and for [an outage that ends only for reads](../fixed/outage-that-ends-read-only-outlasts-15s.md), which left these.
- **Showed:** If a prefix that was refusing most reads turns to refusing all, a read fails after 79 s. With only packs throttled, `verify` took 18.5 s. If an outage ends only for reads, a job or a large upload takes up to 18 s.
- **Cause:** A run of refusals from an overloaded prefix cannot soon be told from an outage, and bulk reads must outlast an overload. A long job or upload has more than one budget.
- **Test:** `TestReadEndsInTimeWhenAThrottledPrefixFallsSilent` in `blocks` is expected to fail. None has the other two.
