# One connection to each peer, inside TLS

Topic: storage and the cluster.

2027-01-10. This stands.

## The problem

Followers act on what peers stream to them, and a receiver acts on what the committer says. So answers need authenticating as much as requests do,
piece by piece as they arrive, and in clusters that have no certificates. Nothing may rest on a timestamp, since skewed clocks must not cut servers off from each other.

The first design, up to 4f1677b3, sealed each call: a request of its own, with a MAC of its headers, and AES-GCM frames under keys for that one call.
We had rejected TLS because it "needs certificates or a second port". It needs neither. Sealing then took two patches: a password in each server's entry, to tell
a peer from a server on a copy of the bucket, and numbered calls, against replays. Each call cost three MACs and two AES keys at each end, five goroutines took part in it,
and a caller who left closed its connection.

## The design

A connection begins as `POST /peer/PURPOSE` on the main port, and is upgraded. So the guides' rules for blocking `/peer/NAME` still hold, and so does a port with a certificate,
inside which the traffic is encrypted twice, as it was before.

| what must hold | before | now |
|---|---|---|
| A stranger costs no read of the bucket. | a MAC of each call's headers | a MAC of the greeting, and one of its answer |
| A peer uses our bucket, and not a copy. | passwords in the entries | public keys in the entries. Reading a copy no longer gives away anything that opens a connection. |
| Nothing is changed, cut short or replayed. | frames of our own, and a table of calls' numbers | TLS 1.3 |
| A challenge binds at once. | a new password | a new key. A connection of the old one takes no more calls, in either direction. |
| Bulk holds up no commit. | a connection for each call | small calls share one; a stream or a body over 256 KiB has its own, which is kept for the next |

| option | |
|---|---|
| HTTP/2 inside TLS | It would save our frames, but has more goroutines for each call than HTTP/1.1, and waking them is the cost. Not built. |
| A pool of connections, with one call on each | It has the fewest hand-offs. But a burst or a failover then needs a handshake for each waiting push. Streams use it. |
| TLS chosen by ALPN, in place of the upgrade | It saves a round trip and the second encryption. A port without a certificate would have to sniff, and a proxy that ends TLS would break it. Not built. |
| **One connection, with frames of nine bytes** | Callers only encrypt into a buffer, so any can leave at once though the peer is paused. |

Sharing has two traps.

- **A landing's stacker asks its socket whether the receiver has left,** since after a pause it finds the order and the close side by side. On a shared connection the close is a frame that it has yet to read.
  So a landing has a connection to itself (`cluster.Alone`). We found this by reading. No test would have shown it, since the simulation has no sockets.
- **After a partition, TCP may wait for long before it sends again.** A caller who left used to close its connection. Now one that has brought nothing for a second since a call takes no more.

## What it gains

| | before | after |
|---|---|---|
| `BenchmarkCall` with 4 KiB: processor time of both ends, µs, three turns | 218, 201, 230 | 68, 72, 69 |
| its allocations | 189 | 16 |
| the transport in a profile of eight servers at the reference load, cores | 0.15 | 0.09 |
| their cores with no clones or bursts, on a quiet machine: median and range of windows of 3 s | 3.2 (2.8–4.8) | 3.0 (2.7–3.6) |

The last row is within its noise, and context switches did not fall. [Most of the processors go elsewhere.](fewer-wake-ups.md)

It did not make the package shorter. `seal.go`, the passwords and the calls' numbers went, but sharing a connection and draining it take more lines than `net/http` needed from us.

The simulation of schedules has its own network, so it pays nothing and replays as before. That of the fleet runs this code. With 60 servers it took 44 s of processor time in place of 38, for the handshakes,
and made 198 connections a second in place of 272.

Servers of format 8 cannot call new ones, or be called. Both kinds still gossip, or the old would remove the entries of the new. They commit as two groups, through markers.
Meanwhile a revocation says, rightly, that the other group has not confirmed it.

## Leaving a paused committer

A receiver pinged its committer after 100 ms of silence, and left it 80 ms later. A ping is now cheap, and goes on the connection of the call that waits. So those are 50 and 60 ms.
With eight simulated servers at 150 pushes a second, the slowest small loop through the others fell from 334, 335 and 332 ms to 265, 271 and 308.

These are real processes at the reference load, with `--fault pause` or `kill`, 4f1677b3 and 0f15e645 in turn. The second has that hour's other changes too, which take 20 ms off every loop.
**The host withheld up to 1.7 cores,** so they are no firm result.

| the slowest loop through other servers, ms | before | after | target |
|---|---|---|---|
| the committer is paused | 315, 365, 323 | 210, **390**, 223 | 300 |
| it is killed | 307, 327, 311 | 272, 223, 245 | 300 |

We did not find the cause of the 390. The pause came 2.5 s into the load, when the least busy server may not yet have counted as steady.

Only a receiver with a steady stream of answers watches so closely. Among 60 simulated servers at 100 pushes a second few have one, and the slowest loop is 570 ms, as it was.
That rule stood for "its connections are open", which the cluster could now simply say. We did not try it.
