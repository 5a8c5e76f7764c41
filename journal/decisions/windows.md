# Bounding what a long answer has on its way gained nothing at full size

Topic: storage and the cluster (replaced).

2027-01-10. In a simulation of [the full size](../measurements/where-the-time-goes.md), an independent study found the log's answers queued behind clones and blocks. Fair queueing took a quarter off its p99, and unlimited links over half.
A server cannot choose the network's queues. It can only send less at once.

So we tried this: after its first 4 MiB, an answer that meets a queue has only as much on its way as its client takes in a round trip and a little more.
On one machine, where the clients' link was sometimes full, small loops' p99 fell from 1,241 to 613 ms. **On 400 real servers it showed no gain, and was taken out.**
The code and its tests are `internal/server/flow/window*.go` in ab9cf938. Try it again where many clones fill one link.

## At full size

Twelve changes were switched on and off every 10 s, in a factorial design, with 50,000 loops without this one and 41,000 with it. The hosts withheld about 15% of the processors, so a p99 moves by 150 ms by chance.

| loops, ms | p50 | p90 | p99 |
|---|--:|--:|--:|
| without | 273 | 570 | 1,203 |
| with | 276 | 570 | 1,144 |
| in other turns, of about 11,000 loops: none of the twelve | 262 | 548 | 1,203 |
| this one alone | 262 | 599 | 1,755 |

Clones were 4% slower. With the smaller buffer, of 3 ms and 3 segments, five timed out. We did not measure the queues there, so we do not know whether the links were seldom full, or the hosts' stalls hid the gain.
All that follows is from the one machine.

## The rig

A fourteenth of the fleet's load, on real sockets: twelve servers with TLS in three network namespaces, and the load in a fourth. A throwaway tunnel gave each a link of 240 MB/s each way, with a first-in, first-out queue, packets of 60,000 bytes and a round trip of 2 ms. It noted each queue every 2 ms.
The history had 100,000 files and 550 MiB, and each cache 400 MiB. Clients read 35 MB/s. All shared four cores of a busy machine, and the lab blamed its generator, so **the queues mean more than the times.**
The kernel had BBR. It refused Cubic in a namespace, so that was not measured. The simulated fleet has no kernel, and cannot show any of this.

## Where the queue is

| ms in the queue, with 20 pushes and 32 reads a second | p90 | p99 |
|---|--:|--:|
| out of a servers' machine | 0.7 | 3.6 |
| into it | 0.0 | 0.4 |
| **into the clients' machine** | **33** | **72** |

Seven clones fill a link. Until then each waits for its reader, and has little on its way. From then on each has all that its reader's buffer and BBR allow, a megabyte or more, and nearly all of that is in the queue. A loop crosses it twelve times.
[The pacing of a server's link](flow-control.md#the-link) never began, since it needs four delayed answers on one server.

## Options

A first run, with more clones, took turns every 10 s for 150 s. Its variants had unequal loads.

| | MB/s | the clients' queue: p90; p99 |
|---|--:|---|
| nothing | 188 | 100; 124 |
| `SO_MAX_PACING_RATE` at 80 MB/s, after 256 KiB | 176 | 37; 51 |
| at 48, after 3 MiB | 147 | 52; 101 |
| at 48, after 256 KiB | 115 | 20; 26 |
| **a send buffer of 400 KiB,** after 256 KiB | 144 | **6; 10** |

No rate that a lone reader could bear helps once there are too many readers. But no fixed buffer suits every link either, so it follows the rate that was acknowledged in the last 20 ms.
Below, depth-1 clones begin 200 ms apart, beside a small request every 20 ms. Each figure is one run, and S is a segment.

| the buffer, for a shortest round trip of T ms | a lone fast clone, MB/s | the small request's p99 beside 9 clones, ms | beside 16 |
|---|--:|--:|--:|
| the kernel's | 203 to 222 | 32 to 39 | 53 to 88 |
| T + 2 ms, plus 3 S | 144, 177 | | |
| 2 T + 2 ms, plus 3 S | 196, 203 | 14 | 40 |
| 2 T + 2 ms, and at least 3 S | 193, 199 | 18 | 14 |
| 1.5 T + 3 ms, and at least 3 S | 201 to 219 | 8, 10 | 12, 13 |
| **1.5 T + 5 ms, and at least 4 S** | 217 to 221 | 11, 11 | 21, 21 |

The last two then took turns with the kernel's under the mixed load, every 20 s, for 180 s each. That is about 3,200 small loops, 30 large ones and 160 clones for each.

| ms | the clients' queue: p90; p99 | small loops: p50; p90; p99 | large loops: p50; p90 | depth-1 clones: p50; p90 |
|---|---|---|---|---|
| the kernel's | 33; 72 | 195; 832; 1,241 | 568; 2,819 | 3,688; 12,067 |
| 3 ms and 3 S | 4; 13 | 191; 406; 665 | 523; 859 | **4,619;** 9,128 |
| **5 ms and 4 S** | 5; 12 | 203; 386; 613 | 480; 906 | 3,598; 5,964 |
| another run: the kernel's | 17; 39 | 205; 392; 642 | 527; 1,269 | 3,656; 5,395 |
| 3 ms and 3 S | 3; 6 | 201; 342; 543 | 489; 897 | **4,120;** 7,268 |

So the gain depends on how often the link is full. The smaller buffer slowed clones on a busy host, and gained no more.

## What it cost

- On a link with no limit, four clones at once got 598 to 633 MB/s when the bound always held, against 654 to 696. In the end it held only for a second after a queue has shown. They got 640 to 694, against 623 to 713, and a lone clone 247 to 253, against 236 to 272. The processors set those rates.
- With a round trip of 8 ms, a lone fast clone got 162 and 184 MB/s, against 192 and 194. These runs and those above had the smaller buffer.
- 2 MiB of an answer, beside nine clones, took 91 and 100 ms at the median, against 91 and 101.
- A bounded answer gives way to traffic that fills the queue regardless, down to 128 KiB a round trip.

**A connection that begins behind a queue takes that for distance,** and gets a larger buffer or none. Beside 24 clones the small request's p99 was 112 ms with no bound, 72 with one for clients within 10 ms, and 29 within 20.
A home line at 20 ms may have delays of its own, so only jumbo frames get the 20. Remembering each address's shortest round trip was not built: behind address translation, far clients would pass for near ones.

## Blocks are not paced

- **They build no queue here.** A cold clone's reading ahead made its machine's incoming queue 8 to 11 ms for a thousandth of the time. Widening that lane only when a reader had caught up brought it to 1 to 9.
  But a cold fast clone then took 2.7 to 3.8 s, against 1.5 to 1.8, unless its blocks' owners were warm. It is 675ff997.
- **No small call shares a connection with a block or a feed.** Each stream has had its own since [peer calls](peer-calls.md) were built.
- **No more roles are spared.** The committer and the primary already own no blocks. Sparing one server of ten on a link takes about 3% off that link (reasoned).
- **The 600 MB/s among peers was measured in a fleet's first two minutes.** Each server needs the snapshot pack once, at its first clone, and 400 of those in 105 s are up to 420 MB/s. Later the first layer is written about every nine minutes, which is 85 MB/s (both reasoned).

## Wrong guesses

- That a new connection's first megabytes were the trouble. Readers' buffers grew to 1 to 4 MB, but BBR spreads that out, and bounding from 256 KiB on gained little.
- That the queue was on the servers' links. On this rig it was on the clients'.
- That this rig's gain would show on real machines.
