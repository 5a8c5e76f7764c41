# A log's backlog holds back new pushes

Topic: the log (replaced).

2027-01-08. [Credits](credits.md) have replaced this. It added to [the window](push-window.md) and [the log's two ceilings](ceilings-of-the-log.md).

## The problem

[On separate machines](../measurements/rates.md), three times the peak fell to 25 to 56% of it within 20 s, with 410,000 pushes unfolded and 641 outcomes unknown.
The window saw only a server's own requests. But a push's work goes on after its answer: every replica applies it, and the primary folds it. Nothing told a receiver that those were behind.

## The rigs

Both are six cores of a shared machine, with `kedge-lab rate --by library`. Its speed varied by up to 1.9 times between like runs.

- **Short of links:** three servers on five cores, each in a network namespace with 500 Mbit/s each way, and pushes of 12 KB. With 2,600 offered, the new build took 2,268.
- **Short of processors:** one server on three cores, and small pushes. It took all of 4,200 in a quiet minute, and 3,380 and 3,944 of 5,200 in others.

| accepted a second; no outcome was unknown | 21e623dc | e94b6488 |
|---|---|---|
| 12 KB, 6,600 offered, for 60, 40 and 40 s | 1,549; 1,985; 2,034 | 2,412; 2,314; 2,470 |
| the last 10 s of that minute | 628 | 2,229 |
| the most packs; primaries replaced, in all three | 38,325; 4 | 15,165; 0 |
| small, 14,000 offered, for 20 s | 4,377; 2,326; 2,308 | 4,670; 2,961; 3,227 |

The run of 4,670 went on for a minute, and fell to 2,186 as the machine slowed. Another minute fell from 3,556 to 2,668; merges then had 15% of the server.

## The rule

A repository is *behind* on a server if its replica lags the log by a second and 2,048 entries, or if its unfolded packs weigh a sixteenth of the memory. The window is then full for that repository.
Every replica reads the primary's backlog from the log, so this needs no message. Eight pushes a processor still go in, so a primary that cannot fold does not stop a quiet repository.
From 3 s of lag a push is refused just before it would leave, since its verdict might come too late.

A replica used to catch up in one step, to the latest head. Each step was then longer than the last, and a push waited for two. It now stops at a head of each half second.

**By itself the rule gained nothing:** 1,955 a second, against 2,156. It bounded the backlog, but the links were full of other things. Each row below is one run of 21 or 30 s, and has the rows above it.

| change | gain |
|---|---|
| From 700 entries a second, a push of 8 KiB always goes in its receiver's record. The index carried a few, and each was then sent with every swap and read. | Carried pushes fell from 144 a second to 14. The rate did not clearly move. |
| A fast log stays so while its rounds are hurried, and bytes count too. Overload made rounds of under 2,048 entries, whose folds had no preview, so every replica read them whole. That lowered the rate further. | A follower read 94 MB of packs, from 265. Of 2,200 offered, 2,134 went through, from 1,793. In overload, 2,352. |
| A fetch seeks no delta for a whole file that does not compress, from 8 KiB; it was 64. | That search was 36 of the 58 MB for which one server's requests waited. Not timed. Such a file is now sent whole even if little of it changed. |
| On a fast log, merges wait while 64 MiB are unfolded, for up to 400 packs. | Reasoned: it leaves the primary's link to folds, in a rush or after a failover. Not timed. |
| A client that has shown a token takes no turn at a processor for its next headers. | Small pushes in overload rose from 3,203 to 4,130, and a refusal's p99 fell from 123 ms to 73. |

The stand-ins needed no change: they step in only after 10 s with no fold, which a bounded backlog did not reach.

## What is missed

- **Where processors are short, 90% is not shown.** The new build's runs had 70 to 110% of 4,200. Refusals still cost a read, a write and package http.
- **A server that cannot even refuse** what it is sent still leaves outcomes unknown. With a sixth of a core and 3,000 offered there were 201 in 40 s, from 1,617. With half a core there were none.
  On a starved machine of 32 cores, 45,000 a second on six cold servers left 33, from 335.
- **12 KB pushes last at half of the primary's link,** since it sends each byte in a fold and again in a merge. That is 10,000 a second at 250 MB/s. Only a rush of about 13 GB can have all of it.
- Just past its peak a server is only 83 to 90% busy. Three more places for turns raised 2.70 cores to 2.82, so handing on a turn may be the cause. We left that, since the places also keep small requests quick.

## Other figures of this build

**Kills.** Four servers on those links took 1,300 pushes of 12 KB a second, once each. After the warm-up, one push failed besides the victim's. With the committer killed, the p99 of the next three seconds was 372, 407 and 407 ms.
With the primary it was 919, 576 and 262. In the six seconds before either it was 200 to 530.

**Collection.** `go test ./lab/upkeep -run XXX -bench InjectedPushes -benchtime 1x -rate 5000 -for 330s -retain 1m`, on six busy cores, took 4,964 to 5,003 a second and refused none.
Of 3.4 GB pushed, the packs stayed between 1.1 and 1.4 GB after the first collection. Marking and rescue took 85 s of the 330. Through HTTP, at 1,250 a second, the bucket stayed between 0.35 and 0.73 GB.

**ForgeMark,** [as before](cost-of-a-push.md#forgemark) but on four cores of its own, for 6 s at each level. Neither had an error. Git ran with its defaults, and so collected meanwhile.

| agents | 1 | 8 | 32 | 128 | 512 |
|---|--:|--:|--:|--:|--:|
| Kedge: pushes a second; p99 in ms | 14; 87 | 92; 131 | 311; 124 | 652; 273 | 594; 1,373 |
| `git http-backend` | 43; 31 | 106; 109 | 68; 1,060 | 45; 2,777 | 7; 8,264 |

## Wrong guesses

- That a tenth of the link would be a model of the whole. At 200 Mbit/s, five servers took only 400 to 500 a second, and some outcomes were unknown with the rule too. The log was too slow to count as fast,
  so its index carried the pushes, and that filled the committer's link. We did not run that rig again.
