# What a restart with empty disks waits for

Topic: storage and the cluster.

2027-01-10. All 400 servers of 81d06a91 restarted with empty disks under the reference load, one on each machine every 13 s. This time the access logs were kept.
Nothing failed. The loop's p99 in each 10 s was 0.7 to 1.3 s before, and up to **3.5 s** during it. The hosts withheld 11 to 27% of the processors.
[The earlier run's 25 s](../measurements/where-the-time-goes.md#the-other-targets) did not recur, so its cause is still unknown.

## What held the slowest

From the first SIGTERM on, 2,516 requests other than clones took over 500 ms.

| their longest wait | share |
|---|--:|
| blocks from peers | 63% |
| the client, nearly always in a fetch of over 1 MB | 26% |
| the log | 10% |

**Blocks.** These are fetches' waits for files, in ms: the mean, and the p99. Pushes were alike. Before the restart they were 6 and 97.

| seconds into the restart | server not yet restarted | under 20 s old | 20 to 40 s | older |
|---|--:|--:|--:|--:|
| 0 to 50 | 19; 267 | 54; 539 | 25; 362 | |
| 50 to 104 | 16; 201 | 87; 627 | 36; 405 | 19; 242 |
| 104 to 118 | 81; 1,535 | 188; 1,602 | 133; 1,706 | 95; 1,373 |
| 118 to 160 | 70; 915 | 159; 1,613 | 59; 642 | 35; 425 |

- **A server was cold for 20 to 40 s after it started,** though it was ready after about 5. Its first push took 265 ms at the median and 687 at p90, and its 21st 122 and 283. Its first fetch took 183 and 654, against 32 and 226.
- **The worst 12 s were the same at every age.** At 106 s the fleet wrote 132 MB that no fold or merge accounts for, and its reads of the store tripled in bytes. We take that for a new base of the snapshot pack, which every server lacked at once.
- **Waits rose by up to double for 2 s whenever a wave ceased to be newcomers,** and storage requests by about 1,500 a second. Those servers then become owners, with empty disks and unknown keys. The log does not name the peer that was asked, so we cannot part the two.
- **A first call to a restarted peer waited for four reads of the bucket, in series.** The caller greeted it with its old key. Each then checked its own entry, and read the other's. This is from the code.
- **Priming took 3.6 to 7.6 s at the median, and up to 9.9.** It was given up at 10, with only one new server on each machine. It read the hash tables one after another.

**Clones waited for their clients.** The slowest took 27 s, of which 26 were that. Of the 78 that took over 10 s, 75 were on four of the eleven shards, in a few runs of 20 to 40 s. A cold server added 1 to 2 s of planning.

**These were not causes:** the one change of committer, after which seven servers tried another; the 1,262 times that a peer was found silent; catching up; ref tables. A new server's first listing waited about 35 ms, which the log shows as no wait. We take that for a block of its largest table.

## The extra storage requests

They came in the 4 s after each wave started: **760 for each server,** with 4.8 s of processor time. By their price, about 105 were writes or listings. The whole restart cost $0.40.
The run did not count them by key. In the simulated fleet of 72, each start made 210 reads under `cluster/`, which are mostly peers' keys and grow with the fleet. It made 60 swaps to test the store, about 30 listings, and 40 reads of records.

## The decision

[Keepers](keepers.md) answer most of the waits for blocks, at any age. A server says that it is one only once it is warm, and another zone's stand in meanwhile, so they needed no change. What is new is that a server can use them from its first request:

- **It reads the index until it is fed.** After one read it did not know that the log was busy, so it would borrow nothing.
- **It connects to the committer and the keepers** before it is ready. A first call takes longer than a borrower waits before it asks another.
- **It counts as in demand at once,** so it reads new folds' indexes ahead. That used to take 32 requests.
- **It reads the hash tables side by side,** in the lane that narrows when links are full. It gives up only when no bytes have come for 10 s, or after 40.
- **A key is forgotten when gossip tells of a later run.** That leaves two reads in series.
- **In a zone of over 16, each server reads the others' keys ahead,** eight a second. That leaves none. An idle fleet pays 266 reads for each start at full size, which a busy one mostly made anyway.

## What it gained

The simulated fleet had 72 servers on nine links, 45 pushes a second, keepers, and its small history. Computing takes no time there. Each figure is the small loops' p99 in ms, in a run of 30 s. It is about 150 with no fault.

| | all restart, a tenth at a time | a zone returns |
|---|--:|--:|
| before | 302, 287 | 213 |
| priming alone | 255, 238 | |
| and the keys | 372, 211 | 161 |

The 372 is mostly one second, which we did not trace. So these runs show no gain from the keys by themselves. An earlier pair of 45 s gave 296 before and 211 with both. That history has no large hash table, so only a test shows the fourth change.

[At full size](../measurements/the-tail-at-full-size.md#the-targets) a restart with these changes was slower than the one that was traced, under more load and with a starved machine. So they have shown no gain there.

## Not done

- A new base of the snapshot pack still reaches all servers at once. Clones wait for it, and so do loans until the keepers have read it.
- A server owns blocks from the moment that it settles, though it has none.
- When a whole fleet starts and no repository is busy, nothing is primed and there is no keeper. In the lab's warm-up, 14 fetches at once through each such server took 1.1 s at the median.
- Waits for a ref table's blocks are not timed.
