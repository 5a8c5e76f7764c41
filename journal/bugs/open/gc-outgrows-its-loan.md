# On a small cache, gc may read a large repository many times over

2027-01-10. **Partly fixed.** Class: broken promise.

- **Found by:** [Measurements at 1.5 and 6.2 GB](../../measurements/small-cache.md), on a cold server with a cache of a fifteenth, and an independent check of them.
- **Showed:** On build 55783604, `gc` read 628 MB of the smaller. It had read 7,284 MB of the larger when it was stopped for want of disk.
  Later, with a cache of a tenth, the folder reached 3.6 and 5.7 times its limit, and one `gc` read 9 times the repository.
- **Cause:** A step that goes to and fro in more than the cache holds reads the same blocks again. And the sizes of segments, folds and a collection's packs did not follow the cache, while each draft was on the disk twice.
- **Fix:** Marking, the graph, merges and `verify` [need room for only two packs](../fixed/upkeep-reads-out-of-order.md), however many there are. And [every pack is now planned by the cache](../../decisions/packs-fit-the-cache.md), which has the measurements.
- **Tried, and undone:** [Loans of disk](../../decisions/fitting-the-machine.md), which took the cache past its limit.
- **Left:** Scratch files may take 96 MiB whatever the limit. A collection keeps the commits and trees of one pack together, and a large file whole, so those can pass a limit too. If the disk lacks that room, `gc` [sweeps first](../fixed/linear-push-stops-gc.md), and then fails.
  A pack with no graph that has its commits, trees and files mixed is read once for each kind: 5 times in all, where it was 16.
  Each such pack makes two or three passes over the older packs that its chains of deltas reach. In packs that no quiet merge has reversed, a folder that seldom changes has a chain through many.
  With 6, 12 and 24 such packs, marking read them 5, 11 and 19 times over, the graph 5, 15 and 29, and `verify` 6, 22 and 40. To take most of a pack's bases from the copy that was made for the pack before should end that. It was not built.
  `verify` and the search for LFS pointers still go to and fro among the bases of one pack. The walk for path filters goes in the order of history, and a purge's search in that of the refs. Neither copies its bases.
  The tests of single steps cannot go back to a fifteenth, which is two of their blocks. They had that only beside a loan of the whole repository. With a tenth, one pack's index alone is larger than the cache, and its graph is copied at over 1,000 readings.
- **Test:** `TestGCCutsUpAPackThatOutgrowsTheCache` and `TestSegmentsFitTheCache` in `maintain` have a tenth, and fail without the fix.
  `TestGCReadsInProportionToAPackThatOutgrowsTheCache`, `TestGraphReadsInProportionToPacksWhoseChainsReachFar` and two cases of `TestStepsOfUpkeepReadEachPackAFewTimesOnASmallCache` are expected to fail.
