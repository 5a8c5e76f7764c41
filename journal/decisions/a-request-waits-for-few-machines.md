# In a large fleet, a request waits for few machines

Topic: the log.

2027-01-10. On [400 real servers](../measurements/full-size-of-format-9.md) a confirming read took 24 ms where the store's took 15, and a commit 79 of which the swap was 35. A pause of the committer cost 6 s. None of that had been traced.

**The commit is now at its floor, and a pause costs one second. The loop still misses 145 and 240 ms.** No read was removed, so no argument of safety has changed.

## How we looked

The simulated fleet took only 144 ms, so the protocols alone were not the cause. Its machines can now stall, as those of a shared host do: `-stalls`, and the stories `starve` and `starve-committer`. `-access-log` prints each request's phases, and `-metrics` adds up the servers' counters.

A run of 400 takes seven minutes. So most figures here are of 80 servers with the same load and share each, of which a tenth stall for half of the time. They count only requests through the others, and each is one run:

    go test ./lab/fleet -run 'TestFleet$' -v -servers 80 -machines 20 -pushes 60 -branches 300 -direct-reads 600 \
        -stalls -story starve -fault-at 1s -fault-time 29s -duration 30s -access-log

## What was wrong

- **A receiver timed its own read by the next record that it was sent.** Five levels down the feed, that was often the record before its entry's, and always late. It now looks for its entry in each record, and learns its feed's lag.
- **A late feed cost three reads in turn:** the index's header, then all of the index since the carried record had not come, and then the records before that, of which the parent was asked first.
  A server whose feed is late now reads the whole index. It takes fresh records from the bucket, beside its own read.
- **A record that a server had fetched was not passed on** when its feed brought it, so all below had to fetch it too.
- **A fifth of the reads went through two peers.** A server that needs under twice its share now asks the root itself. If that is 10 ms overdue, it reads for itself too. Reads of a busy log are hedged on such a server as well.
- **Each server found out for itself that the committer had paused.** After [slow pings](slow-peers.md) that takes up to 4 s, and on a noisy host many have had some. A sender whose ping is overdue now asks the next in rank whether it is winning swaps, and if so follows. That makes no rival.
- **After a fold, each server's next request waited for the new pack's index.** A server of a crowd now reads that as soon as the pack is listed.

## Each change by itself

The first two rows are the same build. Each of the others lacks one change. "Applying" is from the committer's answer to the verdict.

| build | applying, mean ms | a push, p90 | a listing, p90; p99 |
|---|--:|--:|---|
| all | 1.7 | 81.0 | 18.0; 28.4 |
| all | 1.8 | 80.2 | 17.4; 30.1 |
| the header is read though the feed is late | 3.3 | 87.3 | 19.2; 36.3 |
| a read is timed by the next record | 2.7 | 88.7 | 17.5; 32.2 |
| no read overtakes a peer's | 1.5 | 80.2 | 19.2; 46.0 |
| the root is asked through a group's leader | 1.4 | 80.6 | 20.1; 32.8 |
| a fetched record is not passed on | 1.6 | 80.1 | 18.8; 31.2 |

The last is within the noise: a zone of 27 has too shallow a tree. For the same reason we have no figure for the feed's wider fanout, which gives a zone of 133 two levels below its top in place of four. Fresh records from the bucket were not timed alone either.

| also in the simulation | before | after |
|---|---|---|
| A pause, with three tenths of the machines starved: the others' small loops, p99 in each second | 713, 736, 1,390, 1,338, 431, 172 | 629, 936, 591, 318, 223, 174 |
| 100 servers for 42 s: all waits for blocks of indexes | 3.8 s | 0.8 s, though the two runs' folds differed |

On 400 real servers, one run each. The builds differ in much else, and so do the data: 6 GB, and then 30.

| ms | 2a352cbe | b8b508fc |
|---|---|---|
| applying: p50; p90 | 8.0; 17.3 | 0.1; 11.0 |
| a commit: p50; p90 | 70.4; 98.3 | 64.2; 86.6 |
| a listing's read: p50; p90; p99 | 14.3; 27.2; 56.7 | 14.1; 24.6; 91.8 |
| the committer is paused | earlier, 2 to 3 s for 6 s | one bad second, with a p99 of 1,424 |

A commit is 3.5 ms to the committer and back, 20 behind the previous swap, and 36 for its own. The p99 of reads got worse, in a run in which three machines were starved and links were full of blocks.

## A design that lost: saved reads

In ee5365ff a server could save up 15 reads of its share. Reads through peers fell from 17% to 3%, and the median loop by about 4 ms.
But 400 servers that wake at once then make 6,000 reads in a second, where 3,340 are promised. `TestReadsGrowWithTheFleetAndThoseOfTheIndexDoNot` failed: they answered 210 reads each, where 40 answered 390. No server can tell a clump of its own from the start of that.

## The primary was replaced every 40 s

Its fold had run for 30 s. We take the cause to be the search's bases, which lie all over 30 GB, and of which a server of a large fleet holds few. We did not profile one. Each successor began colder, and abandoned the merges.
In a fleet of over eight, a fold that has searched for 15 s now starts again and copies.

## The 650 replicas a second were no sweep

No period had begun. It was the search for forks that formats 4 to 6 did not list, which reads every log once, five minutes after the first start. The first server of a new bucket now makes it at once, while there are none. The real run of b8b508fc then made 2,100 reads a second in all.

The weekly sweep would have looked the same for 50 minutes. It now counts the indexes, and is spread over half its period: 10 a second for three million. It stops when the turn passes to another server. A sweep that is asked for has its own cursor, or it would skip what the slow one had passed.

## What stands in the way

- **The floor with the defaults is about 145 ms there,** which is the target: five reads of 12.5, a swap and a half of 33, and a dozen round trips of 2.5.
  [The redirect must read.](redirect-at-once.md) Hiding the POST's read behind the previous swap gains nothing, since the entry may join no swap that begins before that read has ended.
- **The tail is waits for blocks of old packs,** on servers that hold a fifteenth of the repository. That was 98 ms of a push's 178 at p90.
- **Requests cost $4.86 an hour, not 3.30.** Index reads alone are 2.57, and swaps and records about 1. A lower `--direct-reads` buys that down with more reads through a peer.
- **A cold clone of an idle repository** makes 4.5 requests of the store, and takes 46 ms on one machine: four reads in turn. A first push takes 89 with the defaults. Neither was changed.
- **Following costs a real server about 8% of its processor time,** at 0.16 cores in all. Copying blocks was over 40%. So we left it alone.

## Wrong guesses

- That a rarely asked server has to catch up. That takes 1.2 ms.
- That the slowest loops of a pause waited for the paused server. In the new run all were fetches of large pushes, which read old trees block by block.
- That a successor's one won swap shows that it leads. A rival of a slow committer wins one too, and a test of overload caught that.
