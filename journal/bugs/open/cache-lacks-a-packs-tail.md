# A crowded cache can lack the tail of a lost pack

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of the last fixes, on 7c2f9040.
- **Showed:** After [the fix for full caches](../fixed/full-cache-lacks-a-trailer.md), the tails of 260 packs took all of a cache of 32 MiB, and no block found room.
- **Cause:** A tail stays for as long as its file is open, and only each one's size was bounded.
- **Fix:** Whole tails get a quarter of the cache in all. Beyond that a file gets only what no block has, if that fits.
- **Left:** Such a pack, if it is lost, may not be served after a restart, and `repair` may find no whole copy in that cache.
- **Tried:** No bound, as above. Tails that can be evicted were not built, for want of time.
- **Test:** `TestTrailersLeaveRoomForBlocks` fails without the fix. Its last part is expected to fail, and so is `TestLargeTrailerFindsRoomInAFullCache`.
