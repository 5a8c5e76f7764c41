# Failover and partitions in a large fleet

Topic: storage and the cluster.

2027-01-08. [The rehearsal](../measurements/full-size-rehearsal.md) left three things open: rival committers after a failover, a cut zone that stayed slow, and rolling restarts.
The figures are from `go test ./lab/fleet -v -servers N -story NAME`, one run each. A series is the other small loops' p99 in each second, in ms. It is normally about 200, and 222 with 400 servers.

| 400 simulated servers | the rehearsal | now |
|---|---|---|
| the committer is paused | 2,274, 2,038, 1,100, 477, 399, 228 | 581, 618, 242, 597, 236, 252 |
| its zone is cut off | 2,319, 1,573, 1,424, 1,087, then 611 to 1,239 | 1,301, 910, 784, 323, 317, 317, 293, 276 |
| its zone loses power | 1,026, 710, 387, 432, 226 | 371, 368, 327, 299, 290, 276, 250 |
| and returns with empty disks | 1,111, 1,412, 1,073, 639, 385, 230 | 543, 671, 416, 281, 302, 286, 226 |

No request through a healthy server failed. These runs had `-warm-up 5s -fault-at 1s`, so the fault came after a burst. At the defaults it comes in one.

## Why there were rivals

We guessed that servers disagreed about the ranking. They agreed. With 150 servers, 70 then gave up on the second-ranked too, which was healthy and committing.
Its pings took up to 400 ms, 3 ms more for each caller. Our second guess, a full link, was wrong as well.

A peer's first call waits for a read of its password, and flow control counted that wait as a turn at a processor. A new committer gets hundreds of first calls at once.
The fix is one line, which gives up the turn. The same cause made rivals whenever the first-ranked server came back from a restart.

## Each change

| change | servers, fault | before | after |
|---|---|---|---|
| A committer that yields passes on the winner's records and heads, and answers its receivers. Three failures give up a zone, and not every peer. Peers that were not reached do not count towards a receiver's three tries. We measured these together. | 60, cut zone | 928, 731, 618, 576, 445, 453, 436, 440 | 749, 739, 605, 427, 290, 273, 265, 247 |
| A steady feed that stalls has its parent and the committer pinged, and a push joins a ping that is under way. This replaces the hint that named the first-ranked. | 150, pause | 675, 643, 682 | 563, **1,191**, 287: all arrived at once, which made rivals |
| A first call gives up its processor. | 150, pause | 1,215, 1,167, 618 | 661, 636, 582, with no rival. After a longer warm-up, 588 and then 205. |
| | 60, restarts | 761 at worst | 477 |
| A server whose pings of another zone are late warns eight neighbours, who test it too. | 400, cut zone | 1,123, 1,122, 892, 689, 686, 411, 379, 327 | 1,301, 910, 784, 323, 317, 317, 293, 276 |

The hint was slow because the new committer itself ranked the old one first, until it had a push of its own.
Warnings are needed on the winner's side, where no feed stalls: a third of those servers had not noticed the cut after 10 s. A server heeds one in 10 s, or warnings about a slow zone would never die out.

A relayed head drops its carried bytes only after the record has been read from the bucket. That is the existing rule, so the Spin model is unchanged.
The loser no longer races every second while the winner has proposers of its own. Its side still pays for a marker, a listing and two reads, which is the remaining 60 to 90 ms.

**Real processes.** Eight servers on a quiet machine of 32 cores, in turn with `21e623dc`: `kedge-lab bench --scale reference --files 10000 --commits 2000 --refs 20000 --dev-arg=--own-connections --fault pause`, for 10 s, with no full clones or real Git.

| the slowest loop through other servers, ms | before | after |
|---|---|---|
| the committer is paused | 328, 431, 413 | 290, 297, 330 |
| the same, of small loops | 309, 325, 320 | 290, 297, 330 |
| it is killed | 295, 299, 286 | 263, 277, 289 |

The first row is partly luck. The 431 and 413 were large pushes that met the pause, and we changed nothing that would spare such a push the 180 ms of finding out.

## After the run on 400 real servers

- **Only 42% of confirming reads were direct.** A share was 660 divided by 400, which is one. The remainder now goes to the first in rank.
  In 3 s of 400 simulated servers, calls to read the index fell from 1,910 a second to 1,571, and the loop's median from 174.5 ms to 172.8. A token bucket would save more, but saved tokens could be spent in one second, beyond the promised 1,000 reads.
- **When a zone returned, each server pinged all of it,** at up to three reads of passwords a pair. The simulation of 400 read 56,000. A large fleet now leaves to gossip those that gossip reported dead. We did not run 400 again.
  The simulated zone now stays off for 20 s, where the table above had 10.
- **The store throttled 113,000 reads on that return, and the simulation does not show why.** We blamed the passwords, as the commit of that fix says, but the stand-in limits each server's entry apart.
  Then we blamed the back-off after a slow owner. With 30 servers returning on one full link, it never began. Under 200 records fell back from a parent to the bucket.

## What stays open

- **Rolling restarts.** All 400 restarted with empty disks in 35 s, a tenth at a time. Nothing failed, but the p99 was 892 ms, and 1,383 in the worst second.
  Nearly all the slow requests are a cold server's own, in its first two or three seconds. It reads blocks one after another, each through two owners.
  A drain now pings only peers whose passwords it has. Even so the servers made 3,400 connections and read 4,300 passwords a second.
- **Large loops set the p99,** whenever they are over 1% of all. With 100 servers their median is 340 to 357 ms, where a small loop's is 165.
  For 2 MB, the upload to the bucket takes 55 ms. The verdict takes 112 in place of about 55, since the pack is settled by one swap and linked by the next. The fetch reads it in about 24, and a client that takes 35 MB a second needs 60.
  We reckoned that a timed read, an earlier dating and a smaller first block would each save about 10 ms, and built none. In 40 s in which 0.9% were large, the p99 was 262.
  Small loops stayed under 235 in every second but that of the first fold after setting up.
- **[Slow stores](../bugs/fixed/slow-store-makes-rivals.md).** We tried two changes under a fake clock, and kept neither. With two committers whose reads take 8 s and a receiver whose reads take 1 s, each took the pushes that missed 11 s from 311 in 1,000 to none.
  But if a committer with reads of 3 s asks for no more time, 18 miss it when everyone's reads are that slow, where none did. And if the extra time is given once in a push, we reckon that one which meets a stuck committer on a slow store takes over 12 s in place of 8.
