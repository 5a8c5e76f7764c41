# A full cache does not keep a pack's tail of over a sixteenth of its size

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of [an earlier fix](../fixed/full-cache-lacks-a-trailer.md), whose entry admitted it.
- **Showed:** In a test of the cache alone, a full one of 32 blocks kept a tail of one block, and not one of four. `repair --from CACHE` needs that tail. It was not staged with processes.
- **Cause:** Blocks are evicted for a tail only up to a sixteenth of the cache.
- **Left:** Nothing more was tried. Without that bound, one tail could evict most of the blocks that are in use.
- **Test:** None yet.
