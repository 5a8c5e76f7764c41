# A busy receiver's packs follow its record

Topic: the log.

2027-01-10. It builds on [receivers' records](receivers-write-records.md), and replaces the reading ahead of [the log's two ceilings](ceilings-of-the-log.md).

## The problem

Every server took in every byte of every push: 2.6 to 14 KB, and 65 to 177 µs. So a link of 250 MB/s capped a repository near 15,600 pushes of 12 KB a second,
and a server that fell behind could not catch up. The targets were 400 bytes and 25 µs for a server that only follows, 20,000 small pushes a second, and 15,200 of 12 KB.

## The roofline

An entry has about 100 bytes that nothing can spare: two ids, a nonce, a request and a name. To take its pack from anywhere a server needs a hash, 32 more.
To answer "not stored" without reading that pack, as every push's check must for each new object, it needs a few bytes of each id. That is about 160 bytes.
A trial that only searched sorted runs took 188 bytes and 1 µs, but had a stateful committer and no checks. Applying an entry with a stateless one takes 19 µs.

## The options

| option | verdict |
|---|---|
| One listed pack for a batch, with a bitmap of its accepted pushes. | Not built. Every reader of a pack would have to heed the bitmap: lookups, bases, clones, marking, sealing, `verify`, rescue. One that forgot would serve a refused push. |
| The same, never rewritten. | Not built. Batches must leave every 24 ms, so it makes 333 packs a second: 200,000 in ten minutes, each a filter for every miss and a line in every checkpoint. They would have to be merged anyway. |
| A second file for the batch's packs. | Not built. It doubles the writes, and needs its own rules for generations, sweeps, purges, pins and the copy. |
| **The packs follow the entries in the record's own file, and its link ends before them.** | Chosen. It is one write, durable as a whole before the swap. Each accepted push's pack is listed by its range, as one that rides in a record always was. So sweeps, purges, forks and the copy did not change, and nothing leads to a refused push's. |

An entry comes with its pack's size, hash and six bytes of each id: 251 bytes in all. Deflate would make that 138, which the target did not call for.
A lookup that matches a prefix asks the writer for that one pack. A fold or a long read asks for the whole appendix.
If the writer fails, the whole appendix comes through the owners of blocks, since the bucket could not serve a read for each push. That is the old cost, for that writer's share.

The record is now small enough to go down the feeds, so the links that went ahead of it, and the rule for when to read ahead, are deleted.

## When bytes leave

The simulated fleet has a store of 30 and 10 ms, links of 125 MB/s and free processors. Pushes were of 2.3 KB on average, and each was fetched elsewhere. Each figure is one run of 4 s, with the choice forced.

| servers; loops a second | bytes ride: p50; p99, ms | leave: p50; p99 | bytes into each server for a push: ride; leave | out of the busiest: ride; leave |
|---|---|---|---|---|
| 8; 250 | **92; 156** | 136; 199 | 4,565; 2,500 | 15,472; 5,206 |
| 8; 1,000 | **96; 157** | 133; 202 | 4,445; 2,842 | 12,945; 3,186 |
| 8; 2,000 | **99; 125** | 133; 201 | 4,591; 3,162 | 13,091; 3,940 |
| 8; 4,000 | 117; 188 | 131; 175 | 6,838; 2,542 | 11,732; 3,136 |
| 8; 6,000 | 124; 234 | **132; 201** | 5,842; 2,230 | 11,334; 2,555 |
| 64; 1,000 | **109;** 234 | 148; 230 | 4,133; 1,611 | 22,758; 4,696 |

Leaving costs a loop 35 to 45 ms, until riding slows down between 2,000 and 4,000 a second. So the rule is that **a batch which is sent by its link leaves its bytes out, and one that is sent by its bytes does not.**
Batches already went by link from 2,000 entries a second, from 700 for pushes of 8 KiB, or at 64 KiB. Those thresholds were left as they were. The reference load never reaches them.

## What else a follower paid

| change | gain |
|---|---|
| A fold of 256 packs or more names the first, their number and a hash of their names. | 60 bytes a push, by arithmetic. |
| On a fast log a replica moves to a new checkpoint every 10 s and not every second, unless someone waits or the generation has closed. Each manifest lists every unfolded pack. | About 300 bytes a push, by arithmetic. A fork asks for the latest first. |
| An entry's operation is found with no allocation. | 17.6 to 16.2 µs to decode and apply one, in one run each. |
| A fetch looked through all the later packs to see which came after the client's. It now finds a pack's place by its object. | That was 5% of a receiver's time and 18% of its allocations, with only 5,000 unfolded. |

## Measured

`kedge-lab rate --by library` on one machine of 32 cores, with seven receivers and two followers, 11 s each, three times in turn with 7102c1aa. The new build also has [credits](../../internal/README.md#flow-control).
**The load was too much for the machine in every run,** and in three its host withheld 3 to 5 cores. So the rates show only the machine's limit, and the times are inflated. No answer was wrong.

| | small: before | after | 12 KB: before | after |
|---|--:|--:|--:|--:|
| a follower's bytes in, files included | 1,800 to 2,400 | 770 to 920 | 13,900 to 15,700 | 1,100 to 2,300 |
| the same, less blocks of large files | 1,300 to 1,750 | **330 to 440** | 12,700 to 14,200 | **290 to 400** |
| its µs | 43 to 136 | **39 to 63** | 110 to 146 | **44 to 67** |
| accepted a second, of 20,000 and 15,200 | 4,263; 9,070; 13,535 | 5,012; 12,538; 8,310 | 5,116; 8,840; 8,452 | 9,217; 9,569; 5,735 |

With 3,500 small pushes a second on four cores, followers took 28 to 30 µs and 630 to 730 bytes.

- **400 bytes: about met for the log, whatever a push's size, and missed in all.** A follower also owns a share of the folded packs' blocks for the receivers. Among nine servers that is 400 to 1,900 bytes a push, and it falls as the fleet grows.
- **25 µs: missed.** No run got under 28. Decoding is 3, and applying 13: the recent refs 2.7, the receipts 4 and the refs 3, all in B-trees that each step copies in part. Listing a pack is 2.4. Only a committer that judges would remove those.
- **20,000 and 15,200 a second: not shown.** A push costs about 1 ms of servers and 0.4 of generator, so they need separate machines.
- **Folds still rewrite.** The primary reads and writes each byte once, at about 115 µs for 12 KB. At 15,200 a second that is 1.7 cores, and 190 MB/s each way. That link is the limit to expect.

## Wrong guesses

- **That nothing but the replica cared where a record ends.** `kedge repair` took a record's link for its whole file, and would have put a backup's unchecked appendix over a sound one. It now patches records as it did parts of them.
  Rounds were timed by the records' bytes, so pushes of 128 KiB would have waited for 4,096 entries. A run of the tests with every push sent by link showed that.
- **That a writer could be treated as any holder,** who has 60 ms. One late answer then sends every read to the owners for 2 s. On a busy machine a follower read 1,800 bytes of appendices for each push, and we think that was why. A writer now has an owner's second, and the watchdog gives up one that has stopped.
- **That reading a pack for each push would be dear.** It is about 1% of a receiver's time, so nothing reads its neighbours with it.
- **That 32 cores could take the targets' loads.** That spent the one measurement at full speed.

## Tests

`TestSchedulesWithAppendices` has rushes meet purges, forks, restores and undeletes. It catches a server that lists a refused push's pack, and one that writes no appendix.
With every push sent by link, [the fault check](../../lab/torture.md) found no violation of safety in 24,994 operations and 70 faults, on five servers.
