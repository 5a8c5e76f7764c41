# On a small cache, gc may read a large repository many times over

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** [Measurements at 1.5 and 6.2 GB](../../measurements/small-cache.md), on a cold server with a cache of a fifteenth, and an independent check of them.
- **Showed:** On build 55783604, `gc` read 628 MB of the smaller. It had read 7,284 MB of the larger when it was stopped for want of disk.
- **Cause:** A step that goes to and fro in more than the cache holds reads the same blocks again.
- **Fix:** Marking, the graph, merges and `verify` [need room for only two packs](../fixed/upkeep-reads-out-of-order.md), however many there are. A server plans no pack of over an eighth of its cache, or 128 MiB.
- **Tried, and undone:** [Loans of disk](../../decisions/fitting-the-machine.md), which took the cache past its limit.
- **Left:** Each pack makes two or three passes over the older packs that its chains of deltas reach. In packs that no quiet merge has reversed, a folder that seldom changes has a chain through many.
  With 6, 12 and 24 such packs, marking read them 5, 11 and 19 times over, the graph 5, 15 and 29, and `verify` 6, 22 and 40. To take most of a pack's bases from the copy that was made for the pack before should end that. It was not built.
  Within one pack, a step still goes to and fro. A full segment has 256 MiB, whatever the cache, and a server with a larger cache writes packs of up to 1 GiB. If the cache does not take a pack and its bases, they are read many times.
  With a cache of 8 MB and a pack of 17 MB, `gc` reads the repository 16 times over. Each of its steps would have to be a scan, lookups in the index included.
  The scratch files of one such pack, which are up to three times its size, can also take a cache of under 2 GiB past its limit.
  If the disk itself lacks that room, each `gc` fails in sealing. It [sweeps first](../fixed/linear-push-stops-gc.md), so the bucket no longer grows for that.
  The walk for path filters goes in the order of history, and a purge's search in that of the refs. Neither copies its bases. The first read 9 times over where no pack had been reversed, and the second was not measured.
- **Test:** `TestGCReadsInProportionToAPackThatOutgrowsTheCache` and `TestGraphReadsInProportionToPacksWhoseChainsReachFar` in `maintain` are expected to fail.
