# On a full cache, `repair --from CACHE` could fail though every block was there

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the fixes to upkeep, on 0790c5c4.
- **Showed:** 12 of 70 packs with long tails lacked their last bytes. On 9bc05f7a none of those did, but 12 of 60 of other sizes.
- **Cause:** A pack's end was written only if it fitted without eviction. [Keeping the whole tail](restart-ends-a-partly-cached-pack.md) made it larger.
- **Fix:** Blocks are evicted for it, [within a bound](cache-lacks-a-packs-tail.md). Evicting the last block leaves the tail whole.
- **Test:** `TestTrailerFindsRoomInAFullCacheAndOutlastsTheBlocks`. It fails without the fix.
