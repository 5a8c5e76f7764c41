# Reading a repository that has had a day of pushes

Topic: refs and objects.

## The problem

A day is 7 million pushes on 2 million refs, all retained. Long runs had used a retention of a minute, and so hid whatever grows with that.
`kedge-lab day` now builds one. It injects pushes of nine objects and 1.7 KB, to 2,000 live branches, and the default branch gets 2,000 commits among them.
A day is then 63 million objects: 9 GB of entries, 3.1 GB of indexes of which 100 MB are filters, and 1 GB of history.

Figures are from three shared cores, with reads of 10 ms, unless they say otherwise. "Before" is one run; the others are the range of two or three.

| | before, 1 million | after, 1 million | after, 4 million |
|---|--:|--:|--:|
| `log --ref` of an old branch, s | 4.63 | 0.13 | 0.11 to 0.13 |
| `log --ref main --limit 20`, s | 0.93 | 0.18 to 0.19 | 0.14 to 0.15 |
| one ref `?at=` a tenth of the day, s | 2.30 | 0.04 to 0.05 | 0.06 to 0.07 |
| the first 100 refs then, s | 2.25 | 0.17 to 0.19 | 0.14 to 0.15 |
| a cold clone of 8 MB: MB read | 643 | 25 | 31 |
| a cold push and fetch, s | 2.80 | 0.53 to 0.55 | 0.58 to 0.73 |

Those repositories had been quiet for a minute. On a machine of 32 cores the injector sent 16,000 a second, and its time ran out between 4.9 and 5.6 million, so
**no whole day has been built.** That left the repository as it was in mid-load, with its latest pushes unfolded. Three runs:

| | | target |
|---|--:|---|
| `log --ref` | 0.14 to 0.18 s | met |
| one ref, or a folder, `?at=` | 0.07 to 0.10 s | met |
| the first 100 refs then | 0.18 to 0.24 s | missed once |
| a cold push and fetch | 0.71 to 0.77 s | met |
| a cold clone of 7 MB | **435 MB read** | **missed** |
| the process's CPU for a push, by tenths of a day | 290, 360, 370, 374, 363, 403, 424 µs | **1.46 times the first** |
| its heap | at most 2.7 GiB | met |

The clone's bytes were not broken down. A cold server reads every unfolded record, and all of any pack of up to 32 MiB in which it finds one of the commits that the trunk lacks.
At that pace 16 commits span 100 MB. The CPU includes making and committing the pushes, so it is not upkeep's alone.

The reference rates then ran on that repository for 20 s, through four servers, after the benchmark had put the default branch back to its first commits. Nothing failed, and the loop's p99 was 213 ms.
The same run on a new repository gave 491 ms, straight after its refs were loaded and on a host that was short of processors. So there is no ratio yet.

## History

Every query decoded every event after its position.

- **An index of its own, over all segments,** would need merges of hundreds of megabytes in a checkpoint. Not built.
- **Chosen: each segment has its changes sorted by name,** in pages of 16 KiB, and a directory with each page's hash. A query reads a directory and a page of each.
  A row has the old value, so `?at=` reads no event. The rows also answer what the index of departures did, which is deleted.
- A server makes 32 calls to the bucket at once, so by arithmetic 250 segments of 4 MiB would take 160 ms. Segments now grow to 24 MiB, and 4 million pushes make 37.
  To afford that, a segment absorbs another by copying its event pages and merging its rows. An event costs 4 µs in all, with four absorptions.
- Format 4's segments have no index, and are read whole until they expire.
- Still slow: a listing at an old position passes over every branch that has come and gone since, in the range that it lists.

## The default branch among the others

Its commits lie one in 3,500 pushes, so each object that a clone sends cost a block of buckets, one of rows and one of entries.

- **One index over all packs** does not help that: the lookups are random, and would read all of it. Smaller blocks would save the bytes, and leave 18,000 reads in a row.
- **Merges could set the branch apart,** in packs at the front of the list. But a commit often lands after its pack is full, and each change at the front drops every layer of the graph.
- **Chosen: the trunk,** a derived copy of what the branch reaches, in packs that merge geometrically. A clone copies their entries, and plans the rest as a fetch.
  It is made only where the branch is under a quarter of the repository.

| each change by itself, at 1 million | cold clone, MB read | cold push and fetch, s |
|---|--:|--:|
| before | 643 | 2.80 |
| the trunk, read whole and only by clones, and old packs opened on demand | 104 | 2.83 |
| the trunk read on demand by all, and ref tables too | 25 | 0.54 |

I had guessed that a cold push waited for the filters. They took 50 ms. It waited 2.4 s for the root tree's chain of 50 deltas, four reads in a row for each.
Of the clone's 104 MB, 79 were ref tables.

**A mistake:** pushes at first took their bases' depths from the trunk too. But the trunk stores an object whole if its base is of another branch, as after a squash,
so chains in the real packs could have grown without bound. `Set.First` now ignores the trunk, which supplies only the bodies. That came after the runs above.

## Lookups

A miss must rule out every large pack. It is **not** independent of their number, but costs a quarter of what it did.

| full packs | 1 | 4 | 16 | 64 |
|---|--:|--:|--:|--:|
| one by one, µs | 0.27 | 1.02 | 4.7 | 22.4 |
| the filters side by side, µs | 0.22 | 0.44 | 1.4 | 5.5 |

That is `BenchmarkMissAmongLargePacks`. The first probes of all filters have no branch, so their cache misses overlap, and a filter on the heap needs no checksum.
What is left is 85 ns a pack, probably the walk of the page table. A day has about 20 such packs, so a push's nine misses cost some 15 µs of over 1,000.
A true index would take 160 MB at least, and could be built only from all 3.1 GB of rows, or be stored and rewritten at each merge. That did not seem worth 15 µs.

The commit graph has the same slope. A layer cost 98 µs a commit behind 7 packs, and 122 behind 14. With each object looked up once, and trees read from the layer's own pack, that is 89 and 109.

## Disk and memory

A copy grew by 1.8 KB a push because that is the push: 1.3 KB of entries, and 49 bytes of index for each object. A server in demand copied every pack, and pinned each block of an index that it read.

- With a trunk, a copy is that, the newest GiB of packs, and the older ones' buckets. By arithmetic that grows by 52 bytes a push, and the filters by 14 in memory. It was not measured on a follower.
- Indexes are pinned only within a quarter of the cache, which [fixes a known issue](../bugs/fixed/cache-smaller-than-an-index.md).
- The recent records take a 32nd of `--memory`, not 16 MiB. Tails and small files take a 16th, not 96 MiB, which a day's filters alone exceed. Folded packs are kept for eight folds.

The injector built 4 million with a cache of 3 GiB, and its heap stayed under 1.4 GiB.

## Following and checkpoints

From a profile at 12,000 pushes a second on 2 million refs, in µs an entry:

| | | limit on one core |
|---|--:|--:|
| applying: the ref's lookup 3.5, recent refs 3.7, the pack list 4.7, waking proposers 3.2, the rest 7.6 | 23 | 44,000 a second |
| a checkpoint: history 3.2, and ref tables, verdicts and the manifest 3.3 | 6.5 | 150,000 a second |

Records are decoded on other cores. Neither stage is the limit at 20,000 a second.
