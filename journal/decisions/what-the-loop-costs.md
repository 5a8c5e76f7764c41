# What the loop costs, and why each row still misses

Topic: the log.

## The problem

[The loop](loop-at-its-floor.md) missed every target, and its servers took 8.3 cores where 3 were wanted. Nobody had profiled them at the reference load.

**The 8.3 were not the steady state.** For about 30 s after a repository is loaded it has no snapshot pack. One is being made, and each depth-1 clone costs four times as much.
The runs had probably fallen into that time. The same build, measured on data that had been loaded earlier, takes 5.0 cores. So that fall is no gain of this work.

## Where the processors go

These are profiles of 8 servers on 4 cores of a Xeon, before the changes. The clones' row is scaled up from two fifths of the rates.

| work | cores | of that |
|---|--:|---|
| 8.3 depth-1 clones of 96 MB a second | 1.2 | SHA-1 55%, the socket 20%, one checked copy 20% |
| everything else | 2.2 | fetches and listings 15%, confirming reads 11%, receiving pushes 10%, `net/http` 9%, Go's scheduler 8%, upkeep 7%, following 5%, garbage 4%, serving peers 4% |

Hashing and sending the clones is a floor of 0.9 cores. Two clones cannot share a hash, since the count of objects is in a pack's first 12 bytes.
The rest is flat, and the kernel is a fifth of it. Those 3.4 cores become 5.0 on 32 mostly idle ones of another make. We suspect the waking of threads, but the host starved the one trial of that.

## What each change gains

| change | alone |
|---|---|
| The pause between swaps is left out once the last 12 records average five entries. The old test, of eight waiting, seldom held outside bursts. | At 150 pushes a second, with the pause, a swap of 31 ms comes every 40. At 250 it now comes every 33. Each record is written once more. |
| A read that brings the version which the replica already has is not decoded. Reads overlap, so up to four did. | Decoding was 4% of the CPU without clones. It was not timed alone. |
| The snapshot pack's entries are compressed side by side. | 30.5 s to 20.5 on 4 shared cores, for a file of the same size. |
| Listings of the active view share their sections between two pushes. | Making one took 2.9 ms. The gain at the median is within the noise. |
| [A block that thrashes overflows into memory.](#a-small-cache) | Nothing at this load. |

The pause's rule trades bytes for time only above the load of `TestFleet`, whose ceilings stand.

## The result

Eight servers, the store and the generator shared 32 cores of an EPYC. No request failed. The data was loaded by an earlier run of 40 s with the same `--dir`.

    kedge-lab bench --start bin/kedge --dir DIR --scale reference --seed 1 --commits 10000 --refs 20000 --late-share 0 --git-loops 0 \
        --full-clone-every 0 --unshallow-every 0 --tier reference --warm-up 7s --duration 20s

| three runs in turn; ms | before, c5a98613 | after, a8fde042 | target |
|---|---|---|--:|
| loop p50 | 118, 120, 118 | 117, 118, 115 | 105 |
| loop p99 | 217, 178, 180 | 166, 233, 215 | 160 |
| small loops' p99 | 160, 161, 163 | 156, 203, 153 | 140 |
| server cores | 4.9, 5.0, 5.1 | 4.7, 4.9, 4.5 | 3 |

The generator limited the second run after. That build also has a new client of the store, so not all the gain is ours. The rows below are single runs of 10 s.

| row | measured | target | why it misses |
|---|---|---|---|
| p50 | 117 | 105 | The floor is 85. Each of four reads takes 13.3 ms for 10, a commit 53 for 45, and five requests on two connections the rest. |
| p99 | 215 | 160 | One loop in a hundred is large, and those take 235 ms at the median. So the p99 jumps between the slowest small loops and the quickest large ones. |
| small loops' p99 | 156 | 140 | A push that just misses a swap waits 17 ms more than the median. In bursts nearly every read is shared, and the machine is two thirds busy. |
| fast store: p50; p99 | 43; 98 | 30; 70 | Sharing and HTTP cost what they do on any store: on 4 cores a read took 6.1 ms for 2. Small loops' p99 is 70. |
| slow store: p50 | 219 | 195 | The floor is 178. On 4 cores a read took 24 ms for 20, and a commit 111 for 98. |
| field: p50; small loops' p99 | 145; 260 | 115; 180 | The target is below the loopback's figure, to which two handshakes add. The busiest server averages 2.2 of its 4 cores, so a burst of three times that queues. |
| the same with the active view | 175; 293 | 150; 260 | The client spends 33 ms on the 8,192 refs of a push's listing. |
| slowest loop, committer paused | 403 | 350 | It is a large push, and 180 ms go to finding out. The slowest small loop takes 308. |
| real Git's quiet push | 85, not measured again | 75 | Git's own 29 ms, two reads and a write come to 79. [The generator's push](checked-connections.md) takes 65. |

## Beside earlier builds

Build d9c3cb73 ran [the loop](../../docs/performance.md#the-loop) in turn with each of the others, three times. No request failed.

| median, and range | the first version, 1c945b5 | format 4, 5935a5c | d9c3cb73 | target |
|---|---|---|---|---|
| loop p50, ms | 136 (135–137) | 158 (156–164) | **117** (116–121) | 105 |
| loop p99 | 185 (176–273) | 287 (281–299) | **187** (168–245) | 160 |
| small loops' p99 | 178 (169–252) | 276 (273–284) | **158** (155–183) | 140 |
| server cores | 4.3 (4.1–5.1) | 5.5 (5.4–5.8) | **4.6** (4.5–5.1) | 3 |
| storage requests a second | 1,063 | 928 | 824 | |
| peak heap while the history is loaded, MiB | 297 | 555 | 2,871 and 3,392 | |

## What lost

- **No shared reads and no pause at all,** with `--direct-reads 4000` and reads 1 ms apart. The median was 113, 112 and 110 ms against 121, 120 and 118, and small loops' p99 149, 152 and 143 against 160, 161 and 173.
  So even that misses both targets. It makes 44% more requests, and gives up the bound of 1,000 reads of an index a second.
- **A large pack's upload beside its checks.** What is uploaded is the output of those checks. Receiving takes 6 ms, resolving 8, writing 7 and the upload 40, and then settling and committing take 100.
  Parts side by side do not help either, since S3's smallest is 5 MiB. Neither was built.
- **Counting the swap in flight as the version that settles a pack,** if a read shows that it has not landed. By our estimate that saves large pushes 10 ms. But after a rollback the read can show the older version
  though the swap has landed, and a second rollback then brings it back without the pack. It was not built.
- **Lending a server's unused share of reads to the root.** We estimate 2 ms, and 4 in bursts, for one more field and rule. It was not built.

## A small cache

With a cache of 1 MB, a calm read in the simulation's rushes took up to 4.5 s, where 3 are allowed. Those schedules had been given an unbounded cache.
We had blamed reading one object at a time. The cause was thrashing: the reader went to and fro among three packs, and fetched the same few blocks over and over.

A block that is needed again within two ticks of its eviction now stays in memory for two. With that cache forced on 187 schedules, 4 failed before and none after,
and they read 23 GB of blocks in place of 120. The rushes have their small cache again, and the three planted bugs that need evictions are still caught.

## Not done

[Rivals on a slow store](../bugs/fixed/slow-store-makes-rivals.md) and [a server with no peers on one](../bugs/open/no-peers-on-a-slow-store.md) have different causes.
In the first, a slow committer cannot be told from a stuck one. In the second, adoption takes more writes than fit in 12 s. Both stay open.

Git's listings and packs now need an `access.Confirmed`, which only a confirming read gives. The API and the console still take plain snapshots.
