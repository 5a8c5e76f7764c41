# On a small cache, some steps of upkeep read the same blocks over and over

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** [An independent check](../../measurements/small-cache.md#a-gc-after-those-changes) of a `gc` of 6.2 GB, on a cache of a fifteenth.
- **Showed:** A merge's check of the later packs had read 2,960 MB, and was still reading.
- **Cause:** The merge's loan of disk ended once its pack was written, and that check goes to and fro in the inputs' indexes and the earlier packs.
  Other steps had no loan either: repacks that only copy, `verify`, the search for LFS pointers, the walks that tell whether a derived file is due, a purge's search of the refs, and marking in a deleted repository.
  And a block that the end of one loan had just evicted was taken for thrashing, and kept in memory, though the next loan had room for it on the disk.
- **Fix:** A merge keeps its loan to its end, and each of those steps has one. A block overflows into memory only if the disk has no room.
  This does not make [a whole `gc` read in proportion at any size](../open/gc-outgrows-its-loan.md).
- **Test:** `TestGCReadsInProportionToWhatFitsTheCache` in `maintain`. The test of each step went with [the loans](../../decisions/fitting-the-machine.md). It had a cache of only a block or two, which exaggerates the gain.

  | times that the packs were read | before | after |
  |---|--:|--:|
  | a merge looks up the bases of later packs | 1,040 | 1.0 |
  | a merge rebuilds them from earlier packs | 41 | 1.0 |
  | a merge copies | 693 | 1.0 |
  | a collection marks and copies | 570 | 1.8 |
  | `verify`, beside its reading of whole files | 25 | 1.0 to 1.3 |
  | the search for LFS pointers | 514 | 0.9 |

  The second covers the walk for path filters. No test counts the walks for the snapshot pack, the trunk, a purge or a deleted repository.
- **Cost:** Blocks can exceed `--cache-limit` during those steps too, by up to 2 GiB each, and a quarter of the disk's free space in all. A small merge can now borrow as much as a large one.
