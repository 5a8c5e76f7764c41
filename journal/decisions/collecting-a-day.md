# Building a whole day, and collecting half of it

Topic: upkeep.

2027-01-08. This stands. It goes on from [upkeep-queue.md](upkeep-queue.md) and [reading-a-day.md](reading-a-day.md). [A later entry](a-day-collected.md) has the collection that ended.

## The problem

No day of 7 million pushes had been built, or collected. One now took 620 s, with `kedge-lab day`'s example: 2 million refs, 5,000 files and caches of 3 GiB.
It has 63 million objects in 9.8 GB. All figures are of one run, with the store, the servers and the load on **four cores of an overloaded machine.**

| on the whole day, stopped in mid-load, before these changes | | target |
|---|--:|---|
| `log --ref`; `?at=` | 0.15 s; 0.07 to 0.18 | met |
| a cold push and fetch | 0.97 s | met |
| a cold clone of 8 MB | 734 MB read | missed |
| the builder's heap | 2.0 GiB | met |

## Upkeep's cost for a push

The graph took half of upkeep, and covered 11 of 16 full packs at the end. Nearly all its commits were on short branches, which no long walk reads.

- **No graph for packs that were only copied** would leave a log that stays fast with none. Not built.
- **Layers that outlast a collection** would have to name objects by id, at several times the size. Not built.
- **Chosen: partial layers.** A large pack's layer has only the default branch, until the pack outlives the retention or the pushes stop. The graph then costs about 2 µs a push, where it cost 65 to 105 and lagged.
  A collection still drops the later layers, which are now cheap to make. A commit that lands after its pack's layer was made is parsed from the pack.

The trunk's job grew too, from 1 s in 45 to 8, on reads of evicted blocks. It now reads the replaced versions from the trunk.

| µs a push, by tenths | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|
| folds | 34 | 36 | 38 | 38 | 41 | 38 | 38 |
| merges | 21 | 24 | 43 | 36 | 40 | 35 | 37 |
| checkpoints | 11 | 15 | 16 | 15 | 18 | 15 | 17 |
| the graph and path filters | 0 | 3 | 15 | 2 | 2 | 23 | 2 |
| all, with the trunk | 68 | 81 | 114 | 94 | 105 | 115 | 97 |

Before, that went from about 75 to 150 at half the day, and 210 at its end. The second build was stopped at 4.9 million. **1.3 times is missed: it is 1.4 to 1.7.**
It is level from the third tenth. A full pack is 420,000 pushes, so the first tenth has merged only 60% of its own. The two peaks of the graph were not profiled.

## A cold clone in mid-load

It read all of 45 young packs, for the few dozen commits that the trunk lacked. A server that is not in demand now reads them by the block, if there is a trunk: 81 MB of packs, from 704.
And the trunk is extended once 32 MiB have come: 13 MB. **The whole is 89 MB, where the limit is about 82.** Of that, 57 are unfolded records, whose packs ride with their entries.

## The collection

Three servers had 100 pushes and 133 reads a second, and a build whose horizon was set by hand to half the day. A routine collection then took nine packs.

| | no collection, 30 s | before, 240 s | with windows, 300 s |
|---|--:|--:|--:|
| the loop's p50 and p99, ms | 118; 219 | 135; 337 | 130; 415 |
| failed | 0 | 0 | 0 |
| most memory, MiB | 1,508 | 3,608 | 4,358 |
| read by the primary from the bucket and from peers, GB | | 14; 26, with marking unfinished | 34; 2.5, to its end |

**There is no ratio to a new repository.** The machine's load rose from 40 to 280 during these runs, and the load ended before the rescue began.
In the last run the small loops' p99, by 5 s, was 141 to 190 ms for the first two minutes of marking, and 154 to 183 before it.

- **Marking followed commits all over the run,** which was larger than the cache. It now takes 256 MiB of packs at a time, newest first, since no object names a later one.
- **Those reads went through the blocks' owners,** and so through the other servers' caches. A scan now reads large packs from the bucket.
- **Finding a delta's base by its offset** was 40% of marking. A pack now remembers eight.
- **Still slow:** marking took 262 s, of which about 170 were the default branch, one cold read after another. Staging took 105 s. The rescue did a quarter in 95 s, on about one core, and was stopped.
  Afterwards marking got smaller parts and four goroutines a processor, and the rescue a scan that skips the cache. Those were not timed.
- **A merge and a collection began again when the pushes paused.** The primary gave up after 14 s without an order, and the one that says quiet can take 20.
  It now trusts its own server's pacer. A primary on another server still gives up, and a change of committer still loses the work.

`gc` now copies its packs, and checks the later ones, side by side. `verify` looks up refs so. Both report every 5 s through their meters. Neither was timed on the day.

## Left open

- Staging that searches for deltas goes a pack at a time, since each may rest on the one before.
- Lookups still test one filter for each large pack.
- Collection at 5,000 pushes a second was not run again.
- Once the rate fell, one merge of 56 copied packs searched for over 8 minutes, on one goroutine.
