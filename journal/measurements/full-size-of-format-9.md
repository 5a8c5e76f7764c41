# The full size, at format 9

Topic: storage and the cluster.

2027-01-10. [The last run](full-size.md) had a loop p99 of 966 ms, 169 timeouts and no full clone. Since then the push path, the layout of a large repository and upkeep have been rebuilt.

## The question

With 400 servers, 30 GB with 2 million refs and 3 million idle repositories together, does the loop stay near its floor, do full clones begin and end, and does the fleet ride out the loss of a zone?
One machine cannot answer that. Its 128 GiB hold neither 400 real servers nor their caches, it has no links to fill, and it cannot lose a zone's power. [The simulated fleet](full-size-rehearsal.md) has a tree of 1,000 files, and computes in no time.
Memory sets the size of the cluster: ten servers fit on a machine. Then, on a part of it: what do thousands of pushes a second, and three times the peak, do to real links?

## The rehearsal

[The script](../../lab/full-size) ran every step on one machine, with two stores, four servers and two shards. It found that no server could start on several stores, because the fronts took the question about versioning for a listing.
Real Git's sample is now shared among the shards, since last time it overloaded the first.

## The answer

Nothing was lost and no answer was wrong. Failures fell from 169 to 1, and `gc` takes two minutes. **But the loop is no faster than last time, cold servers slow the whole fleet, and 300 cold servers with no peers collapse.** Every row is one run.

## The rig

63 virtual machines, 2 ms apart: nine stores, 40 machines of ten servers in three zones, 13 shards and a checker. Servers had TLS, four processors, `--cache-limit 2GiB --memory 2560MiB` and otherwise the defaults. That cache is a fifteenth of the repository, since a tenth did not fit the disks.
8b4f48a4 loaded the data. The servers ran the trunk of just before 36f2d613. Servers were drawn evenly, and there were no late pushes. With the rates below, it all took 552 core-hours.

**The hosts withheld processors again:** 0.9 of 8 cores from the mean machine of servers, and up to 5.9 for 5 s at a time. Two stores lost about 30%. The lab marked every run as limited by a generator or its link, so none is a clean result.

| ten machines, by the cores withheld | the median server's push: p50, ms | p99 |
|---|--:|--:|
| the least, 0.1 to 0.5 | 160 | 500 |
| the most, 1.3 to 2.3 | 187 | 859 |

So the rig explains some of the tail. It cannot be shown to explain all, since each request also depends on other machines.

Loading the history took 27 minutes, and its first `gc` 175 s, on a server of 8 cores and 16 GiB. The bucket then had 31 GiB in 309 packs.
The idle repositories were made at 3,400 a second. A sixth were refused with 503, since the clients did not wait; 492,000 more made up the 3 million, and the cold clones drew on those.

## The loop

| seconds | | p50, ms | p99 | failed |
|--:|---|--:|--:|---|
| 40 | just started, with the unusual reads | 491 | 4,131 | 31 of 45 `--deepen` |
| 60 | three minutes later, likewise | 260 | 1,845 | 5 of 64 `--deepen` |
| 40 | without those reads or real Git | 228 | 710 | none |
| **900** | without those reads; with real Git, the recorder, cold clones and a `gc` | **247** | **1,302** | one depth-1 clone of 7,328 |

| the long run | measured | target | last time |
|---|---|---|---|
| loop p50; p99 | **247; 1,302** | 145; 240 | 257; 966 |
| failed requests | **1** | none | 169 |
| real Git's loop: p50; p99 | 1.3 s; 6.4, none failed | | 11 s |
| full clones | All 15 were arriving, and sound. **None had ended,** as 30 GB take about 15 minutes at a client's pace. Their first bytes were not reported. | 1 s, and whole | none began |
| a cold clone of an idle repository: p50; p99 | 80; **320** | 100 | 149; 368 |
| `gc` in the midst | 111 s. Small loops' p99 in the median 5 s was 693 ms, against 686 before it. | | did not end |
| storage requests, an hour | **$18.75,** with the recorder's; $5.45 in the run without it | $3.30 | $3.30 |

What the servers' counters and logs show:

- **A cold fleet copies too much.** Servers fetched 2.4 GB a second from each other in the second run, 0.9 in the long one, and 375 GB in the first eight minutes. Two things could each account for that, and we did not tell them apart.
  Each request earns a step of 2 MiB of the background copy. And every server reads ahead each folded pack, at 5.5 MB a second. One of 400 servers answers under one fetch a second, so it needs little of either.
- **A confirming read takes 24 ms, where the store's read takes 15.** A commit takes 79, of which the swap is 35. With four reads that is 175 ms before any handshake.
- **The fleet read indexes 2,500 to 4,100 times a second,** and opened 650 replicas a second throughout. We take those for the first weekly sweep of the idle repositories. Its share of the cost was not separated.
- **The tail was worst in the last four minutes,** with 1,369 ms in the median 5 s. During the run the primary was replaced twice for being behind, the committer failed to answer pings twice, and five folds ran out of budget and got no graph. We did not trace that.
- Of 12 requests that took over 15 s, ten awaited a stored file.
- `git fetch --deepen=50` took 20 s at the median, a fetch from far behind 6 s, and a blobless checkout 6 s.

## Faults

| fault | failed through healthy servers | small loops' p99 in each second |
|---|---|---|
| the committer's zone of 130 loses power | none | Unchanged from two seconds after it, at 500 to 1,200 ms. We struck 1.6 s before the lab expected it, so 179 broken connections are not counted as the victims', and the first second is not measured. |
| it returns with empty disks, 28 s later | none | **Up to 19 s, for over 30 s,** as last time. A few loops in most seconds; the median stayed near 240. |
| the committer is paused for 20 s | none | 2.1 to 3.2 s for 6 s, against about 0.8 before. The slowest loop took **17.6 s.** |
| all restart with empty disks, a tenth every 13 s | **11 timeouts,** one of them a push | **2 to 26 s throughout,** and not normal when the run ended. Also a full clone was cut, and the final check met a server that had not started. |
| 300 servers start with empty disks, and reach no peer | **60% of pushes, and every depth-1 clone** | The store throttled 680,000 requests in 90 s. Half the failures were never sent, because every branch was busy. |

The last row is [worse than last time](../bugs/open/large-fleet-without-peers.md), and **the simulated fleet had said that none would fail.** Its tree has 1,000 files, so it cannot judge this. The rows above it are [one open bug](../bugs/open/cold-servers-slow-the-fleet.md).

The recorder had no violation in 254,286 operations beside the long run, or in 163,514 beside the first four faults. Nor had it with no peers, but there it ended within the load's first half minute.

## Thousands of pushes

889642a2, on 25 more machines of 8 cores: four stores, 13 servers with TLS and `--own-connections`, of which two only follow, seven shards and a recorder. Pushes came `--by library`. In the first row the hosts withheld 0.2 to 2.6 cores from each server.

| offered a second | accepted | | target | last time |
|---|--:|---|---|--:|
| 20,000 small, for ten minutes | **17,269** | p50 273 ms; 14% refused; **2,490 unknown** of 12 million | all; p99 300 | 15,005, for 100 s |
| 15,200 of 12 KB | **13,200** | p50 about 270 ms; 13% refused. We killed the servers by mistake at 94 s, so this is of the first 90. | all | 10,066 |
| a follower's processor time for a push | **47 µs** | 47 and 53 at 12 KB. The other follower of the first row spent 103. | 25 | 65 to 177 |

- Upkeep kept up: the list of packs stayed near 35,000, with one spike to 132,000.
- A small push cost 2.5 ms of servers, against about 1 on one machine without TLS. The eleven that took pushes had about 5 of 8 cores busy. A minute in, those whose hosts withheld the most had made most of the refusals.
- **A server that falls behind is not safe from unknown outcomes.** Its pushes waited for the log until their time ran out.
- At 12 KB one server's link carried 259 MB a second in and 252 out, which is full. We take it for the primary, since folds still rewrite every byte.

Four of those servers had a peak of 12,430 small pushes a second, and already refused some at 6,000. They were then offered 37,200 for two minutes:

| | measured | target | last time |
|---|---|---|---|
| accepted | **9,740, or 78%** | 90% | 62% |
| outcomes unknown | none of 4.6 million | none | 9,652 |
| refusals' p99, in 2 s at a time | **30 to 1,500 ms;** the generators were 36 late | 50 | |
| normal again | in 2 s | 2 s | |

The recorder had no violation beside any of these, in 181,852 operations for the first. That of 12 KB lacks its audit.

**Together,** at a twentieth of the checkouts: 13 servers were offered 6,000 pushes and 75 sparse checkouts a second, of 1% of a million files, for 90 s. All 1,500 would need 71 full links on each side.
They accepted 6,000 pushes a second, but for some refusals in the first 10 s. The loop's p99 was **2.1 s,** against 250 ms. A checkout took 537 ms at the median, and **794 of 6,750 timed out.** We did not find why. That build's snapshot pack made cold servers read 7 times what they sent, which 40e47f3d mends.

## Wrong guesses

- That hedged reads were harmless to the rig. Cancelled requests closed their connections, and one front ran out of ports.
- That a first push costs the same on several stores. It lists a prefix, which a front asks of every store. For the idle repositories we used a front that asked only one.

## What to do next

1. Let a server's own demand decide what it copies and reads ahead. Then a cold server costs its peers little, and one with no peers costs the store little.
2. Put packs under other prefixes than the log. Give the simulated fleet a large tree first, so that it fails as the real one does.
3. Refuse pushes on a server whose replica is behind, before they are sent.
4. Trace `--deepen`, and the checkouts that timed out. Run for 16 minutes, so that a full clone can end, and report its first byte.
