# A crowded cache could lack the tail of a lost pack

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the last fixes, on 7c2f9040.
- **Showed:** After [the fix for full caches](full-cache-lacks-a-trailer.md), the tails of 260 packs took all of a cache of 32 MiB, and no block found room.
  Once tails had only a quarter of the cache, a pack beyond that could not be served after its loss and a restart, and `repair` could find no whole copy though every block was there.
- **Cause:** A tail stays for as long as its file is open. Beyond the quarter, the bytes that no block has were written only if nothing had to be evicted.
- **Fix:** Those bytes, 32 for each block, always get room. And an open pack's tail is in memory, so once the bucket is known to have lost it, all of it is written, at the next tick or when the server stops.
- **Not possible:** To keep every tail, as the expected failure asked: its tails together were larger than its cache. It now asks for the tail of any pack that is lost.
  A loss that is first noticed after a restart can still find the tail's blocks evicted, like any others.
- **Test:** `TestTrailersLeaveRoomForBlocks` and `TestLargeTrailerFindsRoomInAFullCache` in `cache`. Both fail without the fix.
