# The full size

Topic: storage and the cluster.

2027-01-08. This answers [the rehearsal's question](full-size-rehearsal.md). Nothing was lost or stale, and no answer was wrong. The loop is not near its floor, and most targets for speed are missed.

## The rig

62 virtual machines, 2 ms apart, as in [the recipe](../../lab/benchmark.md#the-full-size): ten servers on each of 40, with `--cache-limit 2GiB --memory 2560MiB` and four processors, in three zones.
There was TLS, 1% of gossip was lost, and the stand-in had S3's limits. Other settings were the defaults, so pushes were redirected.
The monorepo had 500,000 commits, 2 million refs and 32.6 GB. Loading it took 25 minutes. Meanwhile 3 million repositories were created, at 4,800 a second, and none failed.

Three things flaw every figure below:

- **The hosts withheld processors:** in one sample of 20 s, over half a core from 9 of the 40 machines, and 2.6 from the worst. The lab marked each run as limited by a generator or its link.
- **The history never settled.** We ended its first `gc` after ten minutes, to keep within the budget. Its packs were as the load had left them, and the commit graph did not cover them all.
- **Each row is one run,** and the builds differ, since we fixed what we found.

## The loop

The reference load, with servers drawn evenly. "Unusual reads" are the lab's [extra ones for the field](../../lab/benchmark.md), which the reference load lacks.

| servers | seconds | build | | p50, ms | p99 | failed | an hour |
|--:|--:|---|---|--:|--:|--:|--:|
| 8 | 40 | 21e623dc | unusual reads, during the `gc`, caches of 7 GiB | 224 | 565 | 20 | $2.63 |
| 400 | 60 | 12fbc3d1 | unusual reads, just started | 279 | 938 | 49 | $3.05 |
| 400 | 70 | 12fbc3d1 | unusual reads | 252 | 662 | 37 | |
| 400 | 60 | 12fbc3d1 | | 231 | 521 | 0 | $2.75 |
| 400 | 40 | 12fbc3d1 | no clones | 233 | 611 | 0 | $2.70 |
| 400 | 60 | 12fbc3d1 | the committer has a cache of 10 GiB | 242 | 576 | 0 | $2.74 |
| **400** | **900** | 7f11f783 | | **257** | **966** | **169** | $3.30 |
| 8 | 120 | 2da71360 | | 252 | 717 | 0 | $2.41 |

In the long run, none of the generator's 224,891 pushes and 285,230 fetches failed. All 169 failures were timeouts of 30 s, three of them outside the measured time.
152 were real Git's. It ran on one machine, which had no processor to spare for 135 s, and its loop took 11 s at the median, against 0.8 in the short runs.
14 were depth-1 clones that got no first byte, and **we did not find why.** The store answered 217 of 1.3 million requests with 503 SlowDown. None of the 15 full clones ended.

**Where a loop's time goes,** from the servers' means with no clones: each of four confirming reads takes 22 ms, where a direct one takes 13, since over half go through one or two peers.
A commit takes 80 ms, of which the write is 40 and waiting for the last one about 20. The rest is round trips and two handshakes.
Eight servers have the same median, so size costs little there. We could not separate the rig's share of the tail from Kedge's.

| | measured | target |
|---|---|---|
| a cold clone of an idle repository, 4,400 beside the long run: p50; p99 | 149 ms; **368** | 100 |
| their files in the servers' caches | none | none |
| an empty disk, beside 8 servers: a push and a fetch | **1.3 s and 1.8** | 1 |
| its depth-1 clone of 113 MB, read at 35 MB a second | 8.5 s and 11.0 | |
| its full clone | [**no pack after two minutes**](../bugs/open/full-clone-without-a-graph.md) | the link |
| listing 3,002,359 repositories | 259 s | 300 |
| sweeping them, at the default rate, for 150 s; all were too young to collect | 970 a second | 834 |

## Faults

A recorder sent 300 operations a second beside the load, to three more repositories. Over the first four rows it recorded 268,810, with 37,815 acknowledged pushes, and over the fifth 31,085. **Neither record has a violation.**
The load checks the monorepo's answers itself. Without a fault, small loops' p99 was 500 to 1,000 ms in most seconds.

| fault | failed through healthy servers | small loops' p99 in each second, ms |
|---|---|---|
| the committer's zone of 130 loses power, and returns after 25 s | none | 1,558, 996, 1,239. [On the return, **up to 17,000 for 35 s**](../bugs/fixed/zone-returns-at-once.md). |
| it is cut from the others for 30 s | one depth-1 clone, sent before the cut | 2,038, 1,809, 1,497, 1,670, 1,396, then about 1,000. On healing, 2,916, 2,319, 1,527, 776. |
| the committer is paused for 20 s, during `gc` and cold clones | none | 1,410, 1,264, 491. From 10 s on, while `gc` marked, **700 to 2,000.** |
| all restart with empty disks, a tenth every 15 s | one depth-1 clone, sent before it began | **3,000 to 8,000 for 7 s after each tenth,** counting the new servers |
| the power loss again | none | 2,774, 1,122, 1,542, 892. The return was no better. |
| 300 servers reach no peer | [**3,570, about one in eight**](../bugs/open/large-fleet-without-peers.md) | The median was 2,079. |

With no peers the recorder ended before the load began. Its 34,749 operations had no violation, and the slowest took 2.3 s.

## What we changed

| finding | change | effect |
|---|---|---|
| A routine merge of the old refs' packs read trees from all over the history. They did not fit in the cache, so it fetched 95 GB in ten minutes, and filled the committer's link. | In a fleet of over 8, the primary is another server. | The committer's machine reads 18 MB a second, not 270. The loop gained nothing that we could measure. |
| The same. | Fetches count against a routine search's budget. Beyond it the merge only copies. | With the next two, a merge ended for the first time. |
| A cold primary's first fold took over 10 s, so it was replaced, every 20 s, by a colder one. | Unless the log is fast, it has 30 s. | Two changes of primary in 15 minutes. |
| A merge's scratch files left the primary no room for blocks. | Beside requests, a merge takes an eighth of the cache at most. | No more "cache is full". |
| A blobless clone's checkout read 100,000 blobs from all over the history: 28 of 58 timed out. | It is copied from the snapshot pack. | Tested, but not timed at this size. |

**Wrong guesses.**

- That the merge set the loop's times. With a large cache on the committer they were the same.
- That reading large merges straight from the bucket would calm them. It is in 725c1b16, and the budget replaced it.
- That the budget could just cut a search short, as in dbd64e4b. A large pack is written twice and compared, so merges then failed, in the long run too. 2da71360 fixes that, and no large merge has been seen to end on it.
- That a returning zone's reads were records which its feeds lacked. b3d8978f had owners read those. The store throttled 217,000 requests with it and 114,000 without, so it is removed.

## What to do next

Give such a repository a cache that holds its trees and indexes, and let its first `gc` end. Then run this again on quiet machines, with real Git on several.
In the product: make the commit graph before any merge, count a cold server's reads by kind, and give the log's reads priority over blocks when the store throttles.

Here a zone of 130 servers is cut off from second 21 to 51:

![The loop while a zone is cut off from its peers](zone-cut.svg)
