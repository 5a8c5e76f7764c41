# Stored bytes are read on demand, through one cache

Topic: storage and the cluster.

2027-01-05. This stands. It replaces [skeletons](skeletons.md), [the cold rebuild](../measurements/cold-rebuild.md), [whole downloads](cache-downloads.md) and most of
[the spreading of packs](spreading.md). The last build of the old design is `deb1634`. [The fleet](../measurements/fleet.md) has the targets, and which are missed.

## The problem

Every replica downloaded every pack. So 400 replicas of 30 GB would need 12 TB, a cold server downloaded 1.9 GB to send a clone of 3.9 MB, and
each repack went through the whole fleet. To survive that, the replica had grown eleven ways for bytes to arrive, nine throttles and three relays.

We first gave the fleet [a simulation](../measurements/fleet-simulation.md). It showed that each written byte entered a zone 14 times, that a server with no requests took in
most of what was written, and that a collection sometimes sent everybody to the bucket.

## The design

A replica follows only the log. All else is read in blocks of 256 KiB when a request needs it: from the local cache, else from a peer, else from the
bucket. [The design](../../internal/README.md#stored-bytes) describes it. These were the choices on the way.

### Where the hashes of blocks are kept

A block from a peer or a disk must be checked before the rest of its file has arrived. These were weighed on paper, and only the last was built.

1. **All in the log's link to the pack.** At 30 GB the checkpoint would carry 4 MB of hashes, which each cold server reads first.
2. **Larger blocks for larger packs,** so that the hashes stay few. A small read of a large pack then costs megabytes.
3. **The owner checks 8 MiB at a time, and is trusted.** A peer with a bad disk or a bug would then be believed.
4. **In the pack's tail, which the log links.** Chosen. The tail also has a filter of the pack's objects, so a pack that nobody has read can be ruled out of a search.
   A tail of up to 128 KiB rides in the log, and an ordinary push is all tail. So its fetch reads nothing more.

### Who reads the bucket

Each MiB has one owner in each zone. Above 8 servers a zone asks in groups, of about the square root of its size, so that no owner is asked by 400 at once.
Records go down one tree for each zone. With both, the simulation's busiest zone takes in a sixth of what it did.

### Whether a miss brings the whole pack

The first miss in a pack of up to 32 MiB brings all of it, on the guess that the rest will soon be wanted. On a busy repository that keeps part of the old wave, since
every server touches each new fold. `77f7c48` read only blocks there.

| | whole packs | blocks only |
|---|---|---|
| simulation: MB between peers in 10 s | 335–459 | 222–243 |
| simulation: clones' p90 after all restart cold, ms | 31 | 62 |
| 400 servers: loop p99, ms | 543, 458 | 496, 491 |
| 8 servers: loop p99, ms | 376, 343 | 250 |

We first chose blocks only, and raised the simulation's ceilings for clones to let it pass. An independent check found that to be a real regression, and no wrong test. It was
taken back, ceilings and all. The real runs are too few to decide. Reading the whole pack at the *second* miss [did not give both gains](folded-objects.md#when-a-miss-brings-the-whole-pack).

### A pack that is collected under a reader

A replica used to hold its packs on its disk, so a slow clone could outlast a collection. Now the bytes may be gone when the clone gets to them. The reader looks
the object up again in the present packs. [Sweeping at every read](../reviews/swept-under-a-reader.md) found six faults in that.

A large blob cannot be looked up again half way through, since a repack may have made a delta of it. It was first copied to a temporary file (`f2b703a`). With
thousands of slow clones those files were the limit, and new clones waited. Now the reader holds the blob's blocks in the cache, and all its readers share them.

### What a cold depth-1 clone reads

At 30 GB it first took 23 to 29 s and read 787 MB. The cache was not at fault: the snapshot pack was made only after a large merge or collection had ended, and
until then the tip's files lay all over the history. It is now made first.

A checkpoint lists the 300 or so small packs that were pushed during the repack before it, and a cold server reads all their tails. We raised the number read at
once from 8 to 32, to fit that into a second. It is the one limit that this work loosened.

## Old and new

In the simulation, 64 servers in three zones, for each 10 s. These are the worst of several seeds:

| | old | new |
|---|---|---|
| bucket, MB read during a collection | 355 | 100 |
| bucket, MB read when all restart cold | 645 | 103 |
| loop p99 when all restart cold, ms | 1,063 | 330 |
| MB between peers, steady | 515 | 460 |
| MB into the busiest zone, steady | 153 | 27 |
| MB into a server that only follows | 7.9 | 3.4 |
| loop p50 and p99, steady, ms | 116; 253 | 96; 255 |

The new column includes [one write](one-write.md), which accounts for the 20 ms at the median and for 30 MB of the bucket's reads.

**On real machines, the old design had the better tail.** 400 servers on 40 machines of 8 cores ran curl's history under field conditions, for 30 s:

| | old, one run | new, two runs |
|---|---|---|
| loop p50, ms | 201 | 203, 199 |
| loop p99, ms | 364 | 543, 458 |
| server cores | 36 | 42, 37 |
| bucket, MiB a second | 48 | 29, 21 |

That history is small, so whole replicas cost little, and a request to one never waits for a block. We take those waits to be the difference, and have not shown it. The new design also lost its
20 ms at the median here. With no peer traffic it is far worse than the old one was in 2026, under a lighter load: [the fleet](../measurements/fleet.md#no-peer-traffic).

We keep it all the same, because the old one cannot do the job at the customer's size: it needs 30 GB on each server, and a cold one must download gigabytes before it answers for itself.

On ten machines, with 40 servers to each, both designs collapsed. Processors and links were full, calls timed out, live peers were suspected, and servers fell back on the bucket, which added
to the load. Most pushes timed out, and no answer was wrong. The new one carried 100 pushes a second there.

## The code

| | old | new |
|---|---|---|
| lines of replica, cache, relays and blocks | 6,412 | 5,198 |
| their constants | 98 | 59 |
| fields and methods of `Replica` | 63, 148 | 31, 67 |

Later that day `Replica` went to 27 fields and 58 methods, when replaying the log became a type of its own. The three packages grew all the same, to about 5,750 lines and 67 constants.

The aim was half the constants. Independent readings of the new code found 13 faults besides the six above, all fixed.

## What remains

- After a merge or a collection, a server reads the new pack's blocks, though it may hold the same objects in the old one's.
- Eviction may drop the only copy of a file that the bucket has lost.
- Outside Linux, evicted blocks give back no disk until their whole file goes.
- Forks and undeletes under a sweep were reviewed by reading, and have no staged test.
