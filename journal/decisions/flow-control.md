# Flow control counts what is used, and classifies nothing

Topic: refs and objects.

2027-01-05. This stands. It replaces [the lanes](costly-requests.md) and [their room](slow-clients.md).
[The design](../../internal/README.md#flow-control) has the rules, and [the last section](#what-it-shows) has the targets, of which most are missed.
[A later entry](../measurements/flow-under-load.md) supersedes its rule for the last processor, and its figures for the small loops, slow clones, a full link and overload.

## The problem

A server guessed from each request whether it was light or heavy, and gave it a place in a lane and an estimate of memory. Both
guesses kept being wrong:

- A small push or fetch that expanded over 4 MiB moved to the lane of clones, and waited there. With only that move turned off, the
  small loops' p99 on curl fell from about 370 ms to about 170. But the move was what kept bombs out.
- Nine scripts, most with no token, took a server past 6 GB or failed other clients' requests while `/readyz` passed.

Each earlier fix had added a class or an estimate. So nothing is classified now: processors, memory, disk, sockets and the link are each
counted as they are used. Code that serves a request knows two calls, `cost.Check` in a long loop and `Reserve` before a large allocation.

## Processors

| option | |
|---|---|
| Keep the lanes, without the move | Lets bombs in. Not built. |
| Leave it to Go's scheduler | It is fair to goroutines, so whoever opens most connections gets most. Not built. |
| **Turns of 2 ms, given to the account that has used least** | A small request is done within its first turns, whatever else runs. A large one needs no label. |

Three things were not obvious:

- **There is one place fewer than there are processors.** While all of them compute, Go looks at the network only every 10 ms. That
  would be added to each step of the log.
- **A turn is a lease.** A request may block where nobody marked a wait, such as a page fault on a mapped pack. An overdue turn is lent to
  the next request, and counted in `kedge_overdue_turns_total`. So a forgotten mark costs fairness, and cannot stop a server.
- **Least-used-first starves large requests** within a busy account. A quarter of its time goes to its oldest.

## Memory

A pool that only makes the asker wait can be filled by whoever comes first. So a full pool takes a request away from an account that has
far more than the asker. Since reservations are still estimates, the real heap is watched too.
[Making each route keep to that](route-costs.md) and [an independent check](../reviews/flow-checked.md) have their own entries.

## The link

Clones that fill a server's link queue their packets ahead of the log's and of small answers. Nobody tells a server how fast its link is,
but the kernel knows each connection's round trip. On separate machines, with 16 greedy clones of curl from the committer:

| | small loops' p99 | to the quiet figure | clones, MB/s |
|---|--:|--:|--:|
| No pacing; a link of about 400 MB/s | 1,179 to 1,215 ms | 5.6 to 5.9 | 395 to 401 |
| **Slow down while most of at least four connections are delayed, to no less than a third** | 330 to 407 ms | 1.5 to 1.6 | 271 to 291 |
| No pacing; 1 Gbit/s | 919 ms | 2.9 | 92 |
| Paced; 1 Gbit/s | 570 ms | about 1.9 | 55 |

So pacing costs 30 to 40% of a full link. The first version (`7a45b8b`) slowed down on any delayed samples, to a fixed floor of 8 MB/s. It took one
client's slow line for the server's own, and the p99 of clones rose to 2.0 to 2.7 s under the ordinary load. The second could be held down by
40 connections that delayed their acknowledgements. Now another account or address that is not delayed disputes their word.

## Overload

Three servers of 4 cores, curl, and 30 times a light load, where ten times saturates them.

| | goodput, of its peak |
|---|--:|
| As first built | 15% |
| With all four changes below | **78%**, and normal a second after the end |

They were not measured one by one.

- A request could wait so long to begin that its client had given up when it was served. The waits are now 2 s and 500 ms.
- Pushes are turned away before fetches, since a push that is admitted brings a fetch.
- A refusal closed its connection, so each was followed by a TLS handshake. It now keeps it.
- **Upkeep fell behind for good.** A minute at 900 pushes a second left 100,000 unfolded packs, and one fold that searched and verified all
  of them for minutes. From 3,072 packs on, a fold now [copies](delta-search.md#a-fold-that-is-behind-copies). The peak was then 10,516.

## What it shows

Field conditions. "Separate machines" are 8 servers and a store, and 4 machines for the load: 68 cores in all. Those runs had 20,000 refs, not
2 million, lasted 20 to 60 s, and left out late pushes and the loops of real `git`. No run had a wrong answer.

| target | measured | |
|---|---|---|
| Small loops' p99 within 1.25 times that with no clones: curl | 205, 180, 201 ms against 164, 176, 173: at most 1.24 times. One run before flow control gave 238 to 327 on its four load machines. | met, with no room |
| the same: Git | 203, 247, 226 against 169, 178, 168: 1.20, **1.39, 1.35** | **missed** |
| the same: generated, 100,000 files, on one machine | 1,046, 242, 257 against 163 to 185: **6.2, 1.49, 1.39**. In the first the generator was saturated and 30 requests were refused. Before, in turn: 13,498, 624 and 6,930 ms, and 53, 0 and 33 failures. | **missed** |
| Depth-1 clones by real `git`: none refused, p99 within twice that of one alone | None refused. On curl 1.9 times the median alone, and on Git 1.75. One run each. | met |
| 2,000 slow clones a server: 256 KiB each, loop p99 up by a fifth | **279 KiB** each, on one machine. The latency is **not shown**: one load machine holds all 16,000 clones, and was the limit. On separate machines its own requests took up to 13 s, 2,360 were never sent and 12 clones were reset, while the other three saw small p99s of 189 to 195 ms over the run and no failure. | **missed** |
| A full link: loop p99 within twice, no peer taken for dead | The load machine that also read the clones saw a loop p99 of 333 ms against 217 before, and then 399 against 168: 1.5 and **2.4** times. The other three saw small p99s of 175 to 195 over the run. No peer was taken for dead. | **missed** in one run of two |
| An attacker: another's p99 up by half at most, and no failure | No failure in 141 rounds, against 18 in 131 before. But **18 of 74 attacks pass 1.5 times**: floods of long headers 15 to 26, minted tokens 6.5, two accounts 5, and a fellow agent's pushes of 100,000 refs 4 to 12. | **missed** |
| Every attack within 1.25 GiB at `--memory 1GiB` | 819 MiB at most; 3,861 before | met |
| A reservation planted 100 times too small | The server lives and serves the other tenant, at 1.1 to 1.3 GiB | met |
| Three times saturation: 90% of peak goodput | **78%.** The report also blamed the load machines' links. | **missed** |
| Fewer lines than what it replaces | **About 2,100** against 1,390, and limits are another 860 | **missed** |

    kedge-lab bench --field --scale reference --history PATH --refs 20000 --branches 2000 --duration 20s \
        --late-share 0 --git-loops 0 --url URLS --shards 4 --shard N ...     # and again with --quiet
    kedge-lab abuse

## What is left

- Work that takes no turns: Go's collector, and the replica's application of a huge entry.
- Until a request's headers have arrived, its only name is its address. A flood from a tenant's own address [delays that tenant](new-connections.md), where the later figures for attacks are too.
