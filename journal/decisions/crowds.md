# A server that has announced does not race while the log moves

Topic: the log.

2027-01-05. This stands. It corrects [the first design for servers with no peers](no-peers.md).

## The problem

With 300 servers and no peer traffic, 97% of pushes timed out, while the store took 6,000 requests a second. Such a server cannot forward a push. It leaves the
push in the bucket as a *marker*, and whichever server is winning the swaps *adopts* it. It also has no feed, so it reads every record from the bucket.

## The arithmetic

S3 allows each prefix 5,500 reads and 3,500 writes a second, and a repository has three.

| prefix | what 300 servers need at 250 pushes a second | a second |
|---|---|---|
| `index/` | confirming reads, and polls for verdicts | about 2,000 reads, 33 swaps |
| `announce/` | a write, a read and a deletion for each push | 250 of each |
| `data/` | each record, 300 times; then blocks of packs | 300 for each record |

So only records can reach a limit, at 18 a second, and 4 would leave most of `data/` to blocks. One committer could arrange that, and the old design meant to.
Bytes are another matter. A push to curl averages 6 KB, so the records alone come to 450 MB a second. S3 does not mind that, but one stand-in's link does.

## The cause

We gave the simulated fleet a test with no links and a limit on `data/`. It collapsed at once: 31 loops a second in the first 3 s and 1 at the end, with seven servers leading, and
each marker adopted up to 24 times. It was a livelock, and four things fed it.

- **A loser raced again after a second,** in case nobody adopted it. But a verdict is late when the server is behind in reading records. Each racer that won added a
  record for all to read, which made more of them late.
- **A server's first lost push was never covered by the wait at all,** since it was already in a record, and the wait looked only at the queue. The same went for all that a former leader had adopted.
- **Back-to-back swaps can be beaten,** about one time in three, by a rival whose record is ready. We had written that they could not.
- **The gap between records needed a settled leader** and 150 markers, so it never began.

The older test missed this because its servers read no records, and heard each verdict after 100 ms.

## What was chosen

- **A server that has announced does not race as long as others swap,** however long it waits. A limit of 4 s was weighed, but whatever makes one late makes all late.
- **It learns the store's speed from its own markers,** so that it can tell a slow committer from none. With writes of 330 ms, 100 servers tried 37 swaps in 10 s, and 527 without this.
- **The winner counts the announcing servers,** by a nonce in their markers' keys, and spaces records so that they make 1,200 reads a second: 250 ms for 300.
  The old rule counted markers, so one busy server that was cut off could slow everybody's pushes by 150 ms. From 8 servers on, the winner also swaps without a pause.
- **A server with no peers looks for markers after every win.** A committer that yields lets go of what it has adopted, and reads 32 markers at a time, not 1,000.

| 300 simulated servers, six seeds | loops a second | p99, ms |
|---|---|---|
| the first 2 s, from idle | 198 to 216 | 507 to 565 |
| the committer pauses for a second | 226 to 259 | 596 to 724 |
| no record can be read for a second | 237 to 263 | 1,635 to 1,778 |
| after that | 240 to 273 | 508 to 584 |

With 2,000 reads a second in place of 1,200, two seeds of three fell far behind after the stall, since too little of the prefix was left to catch up with.

**The price:** if a busy committer can swap but cannot list or read markers, a server that is cut off from it now waits out its 12 s. It used to win a race now and then.

## Weighed, and not built

- **More prefixes.** Records by then used a fifth of one.
- **Leaving packs of over 4 KB out of the records.** They are 30% of curl's pushes and 86% of the bytes, so a server would read 0.35 MB of log a second, not 1.5. But it would then
  read those objects from each fold, whose blocks of 256 KiB it touches nearly all. We put the whole at 420 to 550 MB a second, against 750: still more than one link.
- **Reading single objects by range.** At about 20 for each push, that alone is the prefix's limit.

## On real machines

The first try was 300 processes on one machine of 32 cores, which they filled. It collapsed again: swaps took over 400 ms, so the servers saw none during a yield, and each new leader read 1,000 markers at once.
That is where learning the store's speed and the bound of 32 came from. One machine was not tried again.

Then 300 servers on 30 machines carried the reference load on curl's history for 40 s with no failure: [the figures](../measurements/fleet.md#no-peer-traffic). They read records 1,200 to 2,100 times a second. The p99 missed its
2 s because of four seconds in which all of them read a new large pack, 2,200 times a second, and swaps slowed to 23 a second. The store's link, even behind the fronts, may have been the cause.

**That run needed `kedge-lab front`,** since the servers read 900 MiB a second. Without it a cold server's first fetch, which reads ahead about 45 MB of young packs, took the 300 a minute, and we had no time left for the rest.

**Not tried:** a server with no peers could stop reading whole packs ahead. That is where most of the bytes that are not records go.
