# Five thousand pushes a second

Topic: the log.

2027-01-05. This stands. It follows [what gives way at ten times the load](overload.md).

## The problem

One repository saturated near 1,500 small pushes a second, on a machine that also ran the generator. The target is 2,500 with bursts of 7,500, and 5,000 steady,
each with its fetch, at a p99 under 500 ms.

## What does not divide among servers

A loop costs about 3 ms of CPU, spread thin, but more servers share that. Profiles at 1,200 and 3,000 a second showed what they do not share:

| for each push | who pays | CPU | cores at 5,000 a second |
|---|---|--:|--:|
| Following the log | every server | 0.09 ms | 0.45 |
| The call that forwards it, and the index in the answer | the committer | 0.25 ms | 1.3 |
| A fold that only copies | the committer | 0.07 ms | 0.35 |
| A merge that only copies | the committer | 0.07 ms | 0.35 |

We had expected following to be the limit. It is not, and was left alone.

**Calls are shared.** Once the log's last record has 48 entries, a receiver gathers its proposals for 10 ms. The committer then has at most 100 calls a second from each server.
Bounding the calls in flight needs no timer, but all calls return together when a swap ends, so most pushes would wait for a whole swap more. That was not built.

**The window grows.** An entry was void after 8,192 positions, and its verdict forgotten after twice that: 3 s at this pace. A receiver that paused for so long could only break its
clients' connections. Now a push is stamped ahead of the log, by what the log did in the last 12 s beyond one window. The rule for ids is unchanged, and is safe for any stamp.
The push also states its lead, so that the state keeps fingerprints and deleted names for that much longer, and so that an older server refuses the entry where it might have judged it otherwise.
A window counted in records would need no field, but would have changed the verdicts of existing logs.

## The first run on separate machines

With those two changes (`2756ba7`), 8 servers carried the load, and missed the target: p99s of 1.3 to 1.5 s with bursts, and 1.3 to 1.7 s steady, with 1,234 pushes refused. All of the tail was upkeep's.

1. **A fold that began while the log was calm searched for deltas for 24 s.** Over 100,000 packs piled up behind it, and later folds took 90 s to catch up.
2. **Nothing was ever merged.** The commit graph gained a layer for each fold, more slowly than folds came, and merges waited behind it. Each lookup tried more and more filters.
3. **Each fold stalled every server.** They dropped the pushes' own packs together, and all their requests then waited for the same 40 to 200 MB.

One core searches about 4 MB of pushes a second, and 11 arrive. Searching on more cores would have taken them from the committer, so upkeep gives way instead. While the log gains over 1,000
entries a second it is in a *hurry*: repacks only copy, even those that have begun, and the graph waits. So does looking for garbage, which reads every retained tree and would have held up
merges and sweeps for minutes. That is the price: **at such a pace the bucket keeps all that is pushed, with the deltas that it came with.**

For the third, the primary sends a *preview* of each new pack down the feeds, and waits until it can have been read at 100 MB a second. Only servers that are serving requests read it.
Keeping the old list of packs until the new one had arrived would need no message, but derived files refer to packs by their place in the list.

Merges of 500 MB took 40 s, about as long as such a pack takes to fill. We think that their tables overflowed the fixed 256 MiB, which makes a job run twice. That budget now follows `--memory`.

## Measured

[performance.md](../measurements/earlier-builds.md#thousands-of-pushes-a-second) has the rig, the command and every run. With the hurry and previews, 10 servers had p99s of 311 ms at 5,000 a second for 150 s, and 330 ms
with bursts for 30 s. The hosts and the number of servers differed from the first run's, and the two changes were not measured apart.

**Both runs of ten minutes missed,** an hour later on 9 servers: 1,111 ms with 3,284 refusals at 5,000, and 841 ms with 58 at 2,500. They showed three things.

- **The hosts were busier.** They took 0.15 to 1.2 cores from each server on average, and peers were found silent every few seconds. The median was 300 ms from the first second, where it had been 210.
  To rule out the hour's other changes, the earlier code and the latest each ran for 30 s on those hosts, and had the same median. At 5,000, six servers had push p99s of 530 to 680 ms, and three of 1.7 to 2.7 s.
- **The hurry kept lapsing,** about 39 times in 11 minutes. It ended with the repository's worker, which under load often retires and starts again. In each gap a fold could go without its preview.
  A timer now ends it (`b71cd94`). That build has run for only 30 s at this pace.
- **Merges fall behind.** They ran without pause, and wrote 4.6 GB while folds wrote 6.8. More memory for their tables did not help, so that guess was wrong or not enough. The servers' CPU rose from 24 to 31 cores, and
  pack filters were a tenth of it by the end. At 2,500 a second they wrote 3.0 GB to the folds' 3.3.

So one repository saturates at 4,000 small pushes a second or less, on the one core that merges. Two merges at once, on separate runs of packs, would be the next step. Where the committer itself saturates was not found: it used 3 to 4 of its 8 cores.
