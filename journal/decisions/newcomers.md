# A newcomer to a large fleet takes no role at first

Topic: storage and the cluster.

## The problem

At [full size](../measurements/full-size.md), a zone's return took the other servers' p99 to 17 s, and each tenth of a rolling restart to between 3 and 8 s.
A server was ranked as soon as gossip told of it. So a cold one, on a machine where nine more were starting, could become the committer, the primary, the reader of the index for all, or the owner of blocks.
And the news takes a second or two to reach 400 servers, which meanwhile have two committers.

The floor is no change at all: the others need nothing from a server that has returned.

## The options

| option | verdict |
|---|---|
| Leave newcomers out of the ranking. | No. Shares of reads are counted by its length, and all of a returning zone would be fed by the committer itself. |
| A newcomer says by gossip when it is warm. | No. Each change again takes seconds to spread, and 130 of them change the first rank about five times. |
| It names a time, 30 to 40 s ahead and rounded to 10 s. Until then it ranks in the middle, where no role falls, and owns no blocks. | Chosen. All peers turn to it together. It also withdraws the time by gossip, for peers whose clocks are behind. |

It applies only while over 16 servers are settled, and they are at least half. Otherwise a few would commit for every repository.
A peer whose clock is ahead turns early, and its pushes then race with the committer's for up to 40 s. That costs only time.

## The figures

`go test ./lab/fleet -run TestFleet -v -servers 120 -machines 12 -story kill -fault-at 3s -fault-time 5s -duration 52s -pushes 80`, once each. The committer's zone is killed, and returns with empty disks.
These are the p99 of the other servers' small loops in each second, in ms. It is usually about 180.

| | before | after |
|---|---|---|
| from the kill | 233, 226, 260, 208 | 273, 249, 223, 207 |
| from the return | 371, 337, 343, 282, 176 | 256, 201, 286, 250, 177 |
| from the second in which they settle | | 263, 263, 274, 172 |

No request through another server failed. Computing takes no time in that simulation, so it leaves out the main reason for this change.
Two runs of 400 did not end in the time that we gave them.

**A loss of power misses the target of twice the p99, for two seconds.** Killed servers refuse connections, but those are silent (`-story power`). With 90 servers, once, the series was 162, 511, 437, 202, 162.
A receiver takes 350 ms to give up its committer. A steady receiver does it in 110, but one of a large fleet has too few pushes to count as steady. We left that, since a hiccup of a real committer would then make hundreds of rivals.

## A loop's reads fit a share

Among 400 servers a share is 7 reads a second, which were spent 2 in each fifth. A push makes three in a row, so even an idle server sent its third through two peers. A fifth may now have five.

| 14 s at the reference load, once each | small loops' p50, ms | their p99 | in the last 11 s, the median second's p99 | writes for peers' calls, a second |
|---|--:|--:|--:|--:|
| 8 servers | 139 | 163, 164 | 156, 160 | 580 |
| 400, before | 155 | 257 | 199 | 3,462 |
| 400, after | 147 | 279 | 207 | 2,089 |

So the median gained, and the tail did not. **The target of 1.3 times is missed over the whole run,** at 1.7, and just met once the fleet has run for 6 s.
The first two seconds, at 500 and 350 ms, had a burst while most servers had served only a few requests. Over all loops the p99 was 171 and 183 on 8, and 293 and 308 on 400.

## Where the rest of that tail goes

We gave 150 servers the load and the shares that each of 400 has (`-pushes 94 -warm-up 8s`, and 1,125 direct reads), and tried one change at a time, once each for 20 s.

| | small loops' p50, ms | p75 | p95 | p99 | fetches' p75 | reads of the index a second |
|---|--:|--:|--:|--:|--:|--:|
| 8 servers | 136 | 144 | 152 | 163 | 37 | 585 |
| 150 | 144 | 156 | 175 | 191 | 48 | 631 |
| with over four times the shares | 140 | 152 | 175 | 205 | 42 | 691 |
| single blocks come from the bucket, not from owners | 143 | 155 | 173 | 187 | 48 | 634 |
| **a busy replica stays confirmed** | 142 | 152 | 171 | 195 | 39 | 676 |

One fetch in four took a read more than on 8 servers. Git's first request has no token, and its refusal needs a head that was confirmed within a second. Such a server gets three commands in two seconds.
So for 5 s after that request, news of a busy log now causes a read if the last is 750 ms old. That also spares a [remote server](remote-servers.md) a crossing. It was kept for the p75; no row moved the p99 by more than like runs differ.
