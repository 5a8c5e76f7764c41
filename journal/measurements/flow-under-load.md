# What holds the loop back under clones, slow clients and overload

Topic: refs and objects.

2027-01-05. This stands. It follows [flow control](../decisions/flow-control.md), which missed four targets without showing why.
[The table](#what-it-shows) has the results, the worse runs included.

## How we looked

Separate machines, as before: 8 servers of 4 cores, a store and 4 load machines. A throwaway build logged each request's time
in the queue, each long turn, and the kernel's own delay in running the server's threads. It could also change its rules every 10 s, so that
designs took turns within one run. The machines were noisier than the day before: the host took up to half of a node's processors for minutes, and with no
clones the small loops' p99 was 247 ms where it had been 169, before anything was changed. So compare the figures below only with each other.

## The small loops' tail

The slow loops come in the second of each burst. On Git, the server that Zipf favours has 37% of the requests, and was also the
committer, which does the upkeep. In a burst its three places were all taken. Small requests then queued for 20 to 30 ms at p99, in each of
the loop's steps. Over a third of that server's time went to deepening and far fetches, of which the cluster gets two a second. It got 2.2 to 2.4 of its 4 cores. The rest went to
the network's tunnel, the kernel and the host, and its threads waited for a core about as long as they ran.

| small loops' p99, ms | Git, separate machines: five bursts each | generated, one machine: four each |
|---|--:|--:|
| Three places; upkeep takes no turns | 311 | 824 |
| Three places, two of them for heavy work, upkeep included | | 350; clones' p99 of 28 s |
| The same, collecting garbage a quarter as often | | 548 |
| **Four places, three of them for heavy work** | 317 | **281**; clones' p99 of 5 s |
| The same, with a fifth thread for the network | 311 | |
| Four places, two of them for heavy work | 299 | |

A turn is *heavy* once its request has used 8 ms. On Git no design differs by more than the noise: single bursts ranged from 205 to 368. On the generated history
the busiest server has all the clones that three processors can send, and the fourth place matters. That run had a simpler rule, which counted only
heavy turns against the three. But a light request then waits unseen in Go's own queue for the one free processor. So now a heavy turn waits until two places are free.

Two guesses were wrong. The heap of 1 GiB is mostly the cache of objects, and a collection takes 5 to 20 ms, a few times a second at most. And upkeep was
under a tenth of the server's time, except during a merge. It takes turns now all the same, since a merge beside three clones left no processor to the network.
A fold has an owner's share: with a quarter of that, three overloaded servers were left with 15,000 to 24,000 unfolded packs, and with the whole 11,000 to 16,000. Merges have the quarter.

## Overload

A push's first request costs 0.1 ms, and its work comes a round trip later. So in the first quiet moment a server let in its whole backlog,
thousands at once, and then nothing for seconds. Pushes that had begun waited 4 s, and their clients gave up.

| three servers, curl, about three times what saturates them | goodput, of the best phase's | loops a second |
|---|---|---|
| Three places, no pacing, and upkeep takes no turns | 77% | 599 |
| Four places; a backlog begins at a fixed 500 a second for each | 77% | 630 |
| The pace adapts | 97% | 711 |
| And waiting starts no longer take the share of the oldest request, which had starved large reads | 77, 89, 72% | 542, 695, 479 |
| And pushes wait apart, so that their backlog does not shorten a fetch's wait | 69, 65% | 479, 453 |
| **And merges yield** | 75, 76, 78% | 650, 591, 660 |
| The same without TLS | 85, 77% | 919, 802 |

The 97% was one run, with a low peak. The rows ran in turn on one growing repository, and the worse ones used a tenth more processor time, which we put down to merges. A fixed pace also fails on paper: cheap requests
that once had a backlog would be held to it for good. The queues are now kept in order, since scanning thousands of waiters under the one lock may be why goodput fell to nothing at four times saturation on one machine.

Two things remain.

- **Refusing is not free.** A refused push has had its handshake and two requests, about 0.6 ms, beside 10 ms for a whole loop. Handshakes were a fifth
  of an overloaded server's time. Refusing before the handshake would refuse fetches too, and refusing before the token would fail other tenants.
- **Each server decides alone.** One that admits many pushes sends their fetches to the others, which then admit fewer and send it fewer. Of three servers, one
  took 2,059 pushes while another took 540 and could not keep up with its fetches. Each refused fetch wastes a push. Only a signal between servers would end that, and we have not built one.

## Slow clones and a full link

Both had been measured on the machine that also read the clones. The lab now gives those [shards of their own](../../lab/benchmark.md#several-machines), and nothing
else was needed for the link. A slow clone held about 113 KiB, and the collector adds half. Smaller buffers, and stopping the keep-alive's timer during a write, which had kept a third goroutine
waiting, made that about 80. A server's memory rises by more while its cache of objects is still filling.

## What it shows

Field conditions, with 20,000 refs, and without late pushes or the loops of real `git`. No run had a wrong answer, and only overloads had failures.

| target | measured | |
|---|---|---|
| Small loops' p99 within 1.25 times that with no clones: Git | 276, 308, 299 ms against 233, 281, 247: 1.21 by the medians. This was before the last two changes. The ratio fell because the quiet figure rose. | met, but **no gain is shown** |
| the same: generated, on one machine | 1,589, 311, 178 against 387, 161, 158: **4.1, 1.93**, 1.13. The generator was the limit in the first pair. The tail rose with the machine's busiest second, at 94, 78 and 62% of its cores. | **missed** |
| 2,000 slow clones a server: loop p99 up by a fifth | On curl **1.49**, 1.14, 1.05. Two earlier runs, on nodes that were losing much time: 1.53 on Git, and on curl 0.81, but 3 while the clones arrived. | met by the median |
| the same: 256 KiB each | The worst server rose by **344**, 248 and 195 KiB for each. The runs were in turn, and the caches of objects were filling until the third. | met by the median |
| A full link: loop p99 within twice, no peer taken for dead | 1.24, 1.16, 1.22, with 283 to 292 MB/s from the committer. No peer was taken for dead. | met |
| Three times saturation: 90% of peak goodput | Three servers: **75, 76, 78%**. Eight, which began to refuse at 1,900 to 2,000 pushes a second: at 5,000, three runs did more than in any earlier phase, 1,626 to 2,034 loops a second. At 6,000, **81** and 96% of each run's best, but 73 and 81% of 2,034. All were normal within 2 s. The report blamed the load machines in every run. | **missed** |

    kedge-lab bench --field --scale reference --history PATH --refs 20000 --late-share 0 --git-loops 0 --url URLS --shards 4 --shard N ...
        --branches 2000 --duration 20s                                       # and again with --quiet
        --branches 4000 --event-shards 2 --event slow --event-after 20s --duration 62s       # or link, for 42s
        --branches 21000 --steady --even-servers --timeout 5s --pushes 100 --reads 133 \
            --event overload --times 12,16,20,50 --event-after 0s --event-for 10s --duration 50s

The events ran with `--full-clone-every 0 --unshallow-every 0`.

A full clone of 8.4 GiB took 38 s at an unlimited rate, beside 20 pushes a second, and passed the lab's check. Loading it had stalled in the lab itself, which searched
each version of the bulk for a delta before declining to imitate it.

## What is left

- **At 2,000 pushes a second, folds fall behind.** Five overloads in a row peaked at 49,000 to 92,000 unfolded packs, and heaps of up to 2.1 GiB. After the last, they stayed
  for the 75 s that we watched. The store's disk was full by then, which probably explains that. We did not compare with upkeep that takes no turns at this rate. A [later entry](../decisions/folds-after-a-burst.md) found and fixed another cause.
- Entrances are by token. A tenant whose every agent has its own token is served fairly in an overload, but its starts are not held back.
- Upkeep runs on the committer, which may be the busiest server.
