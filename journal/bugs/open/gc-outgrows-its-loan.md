# On a small cache, gc may read a large repository many times over

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** [Measurements at 1.5 and 6.2 GB](../../measurements/small-cache.md), on a cold server with a cache of a fifteenth, and an independent check of them.
- **Showed:** On build 55783604, `gc` read 628 MB of the smaller. It had read 7,284 MB of the larger when it was stopped for want of disk.
- **Cause:** A loan of disk is at most 2 GiB, and all together at most a quarter of the disk's free space. A step that goes to and fro in more than that reads the same blocks again.
- **Fix:** [Every step has a loan](../fixed/steps-of-upkeep-without-a-loan.md). Marking, the graph, merges and `verify` [need room for only two packs](../fixed/upkeep-reads-out-of-order.md), however many there are.
- **Tried, and undone:** [To do without loans.](../../decisions/graphs-in-packs.md#what-was-to-be-deleted-and-stays)
- **Left:** Each pack makes two or three passes over the older packs that its chains of deltas reach. In packs that no quiet merge has reversed, a folder that seldom changes has a chain through many.
  With 6, 12 and 24 such packs, marking read them 5, 11 and 19 times over, the graph 5, 15 and 29, and `verify` 6, 22 and 40. To take most of a pack's bases from the copy that was made for the pack before should end that. It was not built.
  Within one pack, a step still goes to and fro. So if neither the cache nor a quarter of the free space takes two packs, it reads them many times. For full packs that is under 8 GiB free.
  With a loan of 7 MiB and a pack of 17 MB, `gc` reads the repository 18 times over, where it read it 35 to 69 times. Each of its steps would have to be a scan, lookups in the index included.
  The walk for path filters goes in the order of history, and a purge's search in that of the refs. Neither copies its bases. The first read 9 times over where no pack had been reversed, and the second was not measured.
- **Test:** `TestGCReadsInProportionToARepositoryThatOutgrowsItsLoan` in `maintain` has a loan that is smaller than its first pack. It and `TestGraphReadsInProportionToPacksWhoseChainsReachFar` are expected to fail.
