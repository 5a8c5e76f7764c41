# What a quiet push, a first push and a fork wait for

Topic: the log.

2027-01-08. This stands, but for handovers and the rollup's gap, which [were undone](../bugs/fixed/handover-mends-a-record-late.md). It follows [checked connections](checked-connections.md).

## The problem

A quiet push made 6.9 reads, for a target of 4, and nothing had been tried. We traced every request of real Git's pushes and of forks, on three servers and the reference store.

| a quiet push's reads | why | now |
|---|---|---|
| the listing's, of the index | Fresh | stays |
| the POST's | With no storage, a push must be refused, and not left unknown. | stays |
| the committer's, of the index | Its hint lacks the records' bytes. | gone |
| the carried record | Nobody swaps until that is known to be durable. | gone |
| the record before it | It is settled by this read-back. | stays, beside the swap |
| the receiver's, unless it committed | No acknowledgement rests on a peer's word. | stays, beside the swap |

## What each change gains

Requests are by `TestRequestsOfQuietPushesAndColdClones`, whose receiver commits. Any other receiver adds one read.

| change | alone |
|---|---|
| A committer that retires leaves a *handover*: its head, and what it knows of the unsettled records. The next one uses it if its hint has the same version. They take up to 1/64 of `--memory`, for up to `--idle-after`. | 6.9 reads to 5.35 |
| A quiet index then keeps three records, so a rollup comes every fourth push, and reads no record. The test now also spares an empty listing of markers its check, as a server does, which is 0.07 of this. | to 4.41 reads; 2.8 requests at a write's price to 2.55 |
| After a log's first swap, the read-back runs beside the check of the store. | A quiet fork, 147 ms to 139 |
| A server makes at most 100 listings of markers a second whose only cause is a slow write. When overloaded it took its own queue for a slow store, and each committer listed a dozen times after its swap. | At three times the peak, on two busy cores: 3.6 and 3.8 listings a loop to 1.4 and 1.2; 551 and 461 loops a second to 530 and 642 |
| The operator's list reads 400 indexes at once, with no pause between batches, and lists 1,000 names where it listed 1,001. | see below |

## What we measured

The commands are those of [the figures](../../docs/performance.md#small-repositories-and-forks): four servers of two cores on a quiet machine of 32, with 21e623dc and this work in turn. The new build has that hour's other changes too.

| three runs each | before | after | target |
|---|---|---|---|
| loops a second for each core, at 1,200 offered | 213, 250, 228 | 229, 230, 234 | **250** |
| their requests each | 10.3, 10.1, 10.1 | 9.1, 9.1, 9.1 | |
| finished, of 2,000 offered | 1,076, 1,766, 1,613 | 1,320, 1,406, 1,633 | |
| of 6,000; none unknown, and none failed in the next 5 s | 1,410, 1,670, 1,518 | 1,599, 1,635, 1,620 | 90% of the peak |
| listing 56,400, s | 5.8, 5.7, 5.8 | 4.7, 5.2, 4.7 | |
| 3 million, extrapolated, minutes | 5.0 to 5.2 | 4.2 to 4.6 | 5 |

Most of those repositories had under four pushes. One with more, and no checkpoint, takes a second read to list.
The next rows had 2,000 repositories. The host starved a third pair of runs.

| two runs each; p50 in ms | before | after | target |
|---|---|---|---|
| a fork, at 10 a second | 147, 147 | 139, 139 | 150 |
| at 530 a second, beside as many creations | 161, 161 | 161, 161 | |
| reads of the busiest key in a second, then | 203, 215 | 226, 220 | 500 |
| Git 2.39's quiet push | 75, 77 | 78, 82 | **75** |
| its first push | 106, 112 | 107, 110 | **90** |

## The bottlenecks

- **4.4 reads.** Three are on the path. A rollup adds 0.6, and the collection at every 64th push most of the rest.
- **A quiet push** is 22 ms of Git, two reads and a write, which come to 73.5. The reads that went had run beside the POST's, so no time was saved.
- **A first push** adds three checks of the store, of 10 ms each. The first keeps the listing fresh, and the last keeps an index in another store from being acknowledged.
  Only the POST's could go, for a push that is then accepted. That would reach 97, with a second kind of confirming read. We did not build it.
- **A fork under load** gained 10 ms and lost them again. For a purge, it now reads its parent's index a second time. Made at once, that gave 152, 150 and 152 ms, but 510 to 519 reads of that key in a second.
  So it waits up to 20 ms to share that read, which a quiet fork never does.
- **Processor time** hardly moved, for a tenth fewer requests. Calls to the store take 21%, Git's handlers 19%, garbage 9 to 13%, decoding and encoding indexes 7%, and growing stacks 4%.
  A loop reads the index five or six times: Git's fetch asks once with no token, to which a public repository must be served. We found nothing cheap that the monorepo's loop shares.

## What failed

- **Handing over only the head and the last record's write** made 10.3 reads. The swap no longer waited for the read-backs, so their results retired with each committer, and no record was ever settled.
- **Feeds only for logs that move every second.** Four heads that are each within 20 s of the last make a log busy, so each server had hundreds of feeds. Without most of them, loops for each core went from 210 and 210
  to 210 and 236, on shared cores, and goroutines from 920 to 330. That is within the noise, so it was not kept. It may matter with far more agents.
