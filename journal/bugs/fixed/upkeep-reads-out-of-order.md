# On a small cache, steps of upkeep evicted the blocks that they were about to need

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** [Counting the bytes of each step](../../measurements/small-cache.md#beyond-the-loan), with the packs, the cache and the loan all shrunk to a 64th.
- **Showed:** With 16 processors, a `gc` of 479 MB read 6,548 MB. A `verify` had read 8,071 MB when it was stopped.
- **Cause and fix:** Each step's loan of disk takes two full packs. These steps needed more than that at a time.

  | cause | fix |
  |---|---|
  | Layers of the graph, and the packs of a `verify`, were worked on side by side within one loan. | Packs go side by side only within half of the room, and in order. So do merges, if the disk cannot give each its loan. |
  | Each delta's chain was followed by itself, through up to 50 blocks of older packs. | Once the older packs outgrow the room, all of a pack's chains are followed together, in one pass backwards. They are copied to a temporary pack, from which the step reads. |
  | Marking went through the trees newest first, so no base was at hand. | It goes oldest first, a window at a time. |
  | The values of refs were looked up in order of name, and so in all the indexes at once. | They are sorted by pack first. |
  | A layer's forward deltas read old versions from any pack. | On such a repository they rest only on the layer's packs, and the one before. |
  | Each merge walked from the tip through the commits of all later packs. | A repository's merges share that walk. |
  | The loan ended after every few layers, which evicted the bases of the next. | It lasts through the update. |
  | A block that had just been evicted went to memory, though that was full and far smaller than the disk. | It then goes to the disk. |
  | A scan read further ahead than a small cache could keep. | A step is at most a sixteenth of the room. |
  | A merge made packs of a gigabyte, even on a disk with no room to walk one. | It keeps to half of the room, down to 256 MiB. |

  This does not make [every `gc` read in proportion](../open/gc-outgrows-its-loan.md).
- **Tried, and undone:** Marking the trees of a few hundred commits at a time, so that the cache of bodies would have each base. It cut marking from 2,250 MB to 730 on the generated history.
  But where every folder changes equally often, it read three times what the old order had.
- **Test:** `TestStepsOfUpkeepReadInProportionToPacksThatOutgrowTheCache` and `TestMergeBesideRequestsLeavesThemMostOfTheCache` in `maintain`. The walk that merges shared went with [the search in large merges](../../decisions/segments.md).
  No test counts the sorting of refs by itself. The first has six packs of 6 MB, and a loan of 16 MiB:

  | times that the packs were read | before | after |
  |---|--:|--:|
  | marking | 14 | 5.0 |
  | `verify` | 447 | 6.0 |
  | the graph | 112 | 5.4 |

- **Cost:** On a cache that cannot take the repository, full packs get their layers, and are verified, one at a time. The copy of the bases is a temporary file of up to half of the room.
  A fetch from far behind is sent more files whole, if such a server made the graph.
