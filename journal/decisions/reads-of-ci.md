# CI's reads wait side by side, and take the snapshot pack first

Topic: refs and objects.

2027-01-10. [At full size](../measurements/full-size-of-format-9.md), `git fetch --deepen=50` took 20 s, and a fetch from far behind and a blobless checkout 6 s each.

## The rig

`kedge-lab cold` on 60,000 commits of real shape, 100,000 files, 150,000 refs and 2,500 MiB of large blobs, after a `gc`. The store had S3's latency and limits, and each new server a cache of 1 GiB and `--memory 2560MiB`.
A throwaway patch logged each wait for a block with its stack. Server, store and client shared four cores of an overloaded machine, so **the counts mean more than the times.** All are single runs.

## What was wrong

| before | first byte; all, s | MB sent | MB read | requests | waits in turn | for what |
|---|---|--:|--:|--:|--:|---|
| `--deepen=50` | 5.3; 14.5 | 62 | 486 | 857 | about 570 | 150 to mark the client's whole tree. 381 for bases of new deltas, which read all of the snapshot pack. |
| a checkout's 100,000 files | 2.5; 3.3 | 107 | 177 | 338 | about 110 | Each was looked up in the packs, only to learn that it is a blob. |
| 100 files by id | 1.5; 1.5 | 0.1 | 50 | 182 | about 90 | a bucket, a row and an entry for each |
| 3,400 commits behind | 0.4; 1.2 | 157 | 201 | 178 | about 15 | nothing amiss |

**The far fetch was never slow.** The lab's client reads 35 MB a second, as Git does, and the median far fetch has about 180 MB. That is 5 of its 6 s. Likewise a checkout cannot take under 3 s.

The deepening has 907 commits, 23 of them cut, and 17,964 objects. 57 of its 62 MB are large blobs. 2,689 blobs and 964 trees are old versions, which lie all through an earlier segment.

## What changed

| change | gain by itself |
|---|---|
| A request that begins with a blob asks the snapshot pack which of its 16 or more wants it has. It looks up only each layer's root in the packs. If the repository has that, it has all that is under it. | A checkout: first byte in 0.6 s, 131 MB read. 100 files: 0.4 s, 16 MB and 81 requests, of which about 50 open the replica. |
| A shallow client's tree is listed from the snapshot pack's tables, and is not marked. | With the next, a deepening's first byte went from 5.3 s to 3.3, and from 1.5 to 0.8 on a warm server. |
| A writer that meets a missing block asks for those of its next 512 objects, 16 at a time. The cut commits' trees are gathered a level at a time. | In the test, 49 blocks take 4 round trips, and took 49. |
| After 16 waits, no base is waited for unless the object has 32 KiB. A body whose own chain is here is not taken from the snapshot pack. | 486 MB read became 384, and 12.4 s became 8.0. The answer was no larger. |
| **Every request takes from the snapshot pack what it would have to wait for.** It used to wait four times first. | below |
| A fetch asks the snapshot pack for its parent's trees before any index. | below |

The last two are for the main job. A pack's indexes grow with the history, and a server that answers one request a second never has them. The snapshot pack's tables and trees are about 40 blocks, whatever the history.
Six cold servers with caches of 400 MiB took 8 pushes and 10 reads a second, for 25 s:

| waiting for stored files, ms: mean; p90; p99 | a small fetch | a small push |
|---|---|---|
| before | 12.1; 25; 162 | 22.9; 50; 122 |
| the snapshot pack first | 2.6; 4; 38 | 10.3; 20; 54 |
| and no lookup for a tree | 1.2; 3; 20 | 9.7; 26; 80 |

Each row has about 250 of each, so a p99 is the third worst. Servers with no peers and those in a crowd had just been given the first rule. Now there is one rule, and the count of four waits is deleted.

## A full clone

[We had ruled out the hash](../measurements/monorepo-at-three-sizes.md), wrongly. a96b4270 hashed pieces of 512 KiB or more beside their sending, but they reached it in steps of 64 KiB, so **that code never ran.**
On a quiet machine of 32 cores, with 4.2 GB of which about 250 MB were not yet sealed:

| MB/s, from a cold server | reads of 2 MiB | of 1 MiB |
|---|---|---|
| hashed, then sent | 439 | 461, 473 |
| hashed while it is sent | 515, 516 | **603, 588** |

Both stay (c94948bf). Five earlier runs, at 211 to 388 MB/s, are left out of the table: upkeep was still sealing between them, so they cannot be compared.

## Wrong guesses

- That a deepening could be spared its old versions. A delta does not have the text that it replaced, and the snapshot pack has an old version only until its first layer is written again.
- That the marker could compare all cut commits at once. It skips what an earlier tree has, so two trees could each leave an entry to the other. The gathering is therefore a pass of its own.
- **That a request's way into the snapshot pack was safe for many goroutines.** That of a sparse checkout was not. 3a60931f had that race for half an hour; a reading found it, and it has a test.
- That the pack's header could be flushed before a segment's first read. A clone then could not begin again if that segment had just been swept, and a test failed one time in eight.

## What is left

- **A deepening still takes 7 s, and reads 384 MB for 62.** Its old versions take a block of 256 KiB for each KB, and about 5 s of processors go to checking blocks and rebuilding chains.
  With a cache of 310 MiB, which cannot hold one segment, it read 905 MB in 15 s, where the old build read 1,882 in 52; with no peers, whose reads take whole stripes, 1,642 MB in 20 s.
  Each 512 objects then read the segment again.
  One pass from the last row to the first, which keeps the entries and not their blocks, would end that. It was not built, and no larger history was tried.
- **`git fetch --unshallow`** began after 5.2 s, and sent 2,775 MB at 120 MB/s. It still [uses no segments](../bugs/open/reads-that-use-no-segments.md).
- **The sparse checkouts that timed out beside 6,000 pushes a second were not reproduced.** Our one try ran out of time while it loaded a million files. Alone, a cold one of 1,000 files takes 0.4 s, and reads 16 MB for 1.4.
