# Pushes begin on credit

Topic: the log.

2027-01-10. This stands. It replaces [the window](push-window.md), and the rule by which [a backlog](backlog.md) closed it.

## The problem

The window bounded the pushes in progress by how many had lately ended. That cannot tell a server that is short from a store that is slow, so it needed rules to excuse bursts, waves and outages,
and still [refused pushes while the store held writes](../bugs/fixed/brief-write-outage-refuses-pushes.md). [On separate machines](../measurements/rates.md), three times the peak left 9,652 outcomes unknown.

**The roofline** is set by what a refusal costs. If a push takes p and a refusal r, then at three times the peak (p − 3r) / (p − r) of the peak is left. So 90% needs r under a twentieth of p.
On the test machine p is about 1 ms, and r was 57 to 78 µs. For Git, which connects and is challenged first, r is a quarter of p, and 90% cannot be had.

## The rule

Each of four stages measures its own backlog: the processors, the committer, the replica and the folds. [The design](../../internal/README.md#flow-control) has the table.
A backlog gives a *credit*, which is the share of arriving pushes that may begin, and halves with each step beyond an allowance. The least holds.

With that shape the backlog settles where admission equals capacity, and the loop's gain does not depend on how much is offered. It needs no estimate of the peak, and no count of servers.
A silent store leaves the processors idle and stops the committer's clock, so it costs no credit.

We did not have the committer state a number in its answers, as was planned. It cannot see what waits in its link, in a gatherer or in the sender's own write, and the sender can time all that from the answers.
Nor does one slow follower lower the others' credit: among 400 servers there is always one. And the committer takes as many clients as any other server, since no run showed it starved.

## What was tried

**The processors' backlog.** These are under a fake clock, with one processor and three times its load. A light push takes 1 ms and posts 10 ms after its listing. A heavy one takes 8 ms and posts after 100.

| measure; allowance and step | light: busy; slowest | heavy: busy; slowest |
|---|---|---|
| the mean wait of those queued, averaged over 100 ms; 20 ms | 90%; 608 ms | 85%; 502 ms |
| the same, averaged over 500 ms | 65%; 621 | 85%; 493 |
| their number, times the turns that one has taken; 20 ms | 89%; 232 | 64%; 144 |
| and all of a push's turns in one line, behind the fetches; 20 ms | 100%; 141 | 74%; 164 |
| the same; 50 ms | 100%; 213 | 92%; 306 |
| **their number, times the gap between ends; 50 ms** | 100%; 347 | passes the test's 80% and 500 ms |

- **A wait lags the backlog,** and averaging lags it more. A count does not.
- **Starts that wait behind all begun work go in together,** at the first quiet moment, and then all wait for storage. So in an overload they take no handicap, and credit alone bounds them.
- **Turns are only a part of a push's cost.** On real servers the fifth row let the queue grow until the entrance timed out: refusals had a p99 of 500 ms, and pushes of 1 to 2 s. The gap between ends counts everything.

**The committer's backlog,** with a link that takes a third of what is offered. By the mean age of the entries under way, the wait swung up to 2.7 s for good, and pushes were still held back a second after the overload.
We landed that with a test that allowed 4 s; an independent check saw that the test which it replaced had allowed one. By their number and rate it is 1.3 s at the onset, and then 0.78.

**The cost of a refusal.** While pushes are being refused, a listing on a kept connection is answered as it is read. That took 20 to 24 µs of processor time, against 57 to 78 through package http, in three runs of 60,000 each.
It needs the token of the connection's last request, only headers from a short list, and no access log. So it does nothing for Git itself, or behind a proxy that mixes tokens.

**A refused POST closed its connection.** Clients that post without listing then reconnected until the servers had no sockets. At 2 to 9 times 2,500 a second, the window left 156,112 outcomes unknown, and the first credits 104,871. Its body is now read, and the connection kept.

**Many repositories. The bound that this paragraph describes was reverted,** since it turned bursts away. [A credit of the store](store-credit.md) has taken its place. We first landed the four stages alone. `kedge-lab many` then showed that none of them sees a store, or work without turns, that many repositories fill together.
So pushes that wait for anything but a turn are bounded again, by 128 for each processor or by what ends in 0.75 s. Unlike the window, that holds only while posts keep ending.

| unknown outcomes; loops a second | the window | four stages | and that bound |
|---|---|---|---|
| 10,000 repositories on 8 cores, 6,000 offered | 0; 681 | 8,018; 387 | not run |
| 2,000 on 2 cores, 1,500 offered | 0; 184 | 171; 121 | 0; 353. Twice more, with tests on the same cores: **8;** 137, and 0; 378 |

## Figures

Two servers of two cores each took `kedge-lab rate --by library`: 3,000 to 4,500 a second to find the peak, and then 12,000. That turned out to be 3.4 to 4 times the peak.
The three builds ran side by side, and **the host withheld about a fifth of the processor time.** Each row is one run. The window is 7fa92ef0; the others are f015b19d, with all else that had landed by then, and without the bound above.

| accepted a second; of the peak | the window | credits | and the cheap refusal |
|---|---|---|---|
| for two minutes | 1,837; 63% | 1,945; 66% | 2,343; 79% |
| for 16 s | 1,965; 56% | 2,093; 60% | 2,491; 71% |
| unknown outcomes, in each | 0; 0 | **88;** 0 | 0; 0 |
| calls that left their committer | 1,225; 435 | 55; 6 | 12; 0 |

| target | |
|---|---|
| 90% of the peak | **Missed,** as above. An earlier run on a calmer host kept 2,700 to 3,300 of about 3,600 at 10,000 offered, without the cheap refusal. With pushes of 12 KB, 7,200 offered kept 2,608 to 2,732, where 2,700 was the most that had been tried. |
| no outcome unknown | Met by the last build on one repository, by a library, by posts alone, by Git and with 12 KB. The 88 came at the end of that run, when all three builds slowed. |
| refusals within 50 ms | **Missed.** Their p99 by intervals was 54 to 640 ms over two minutes, and 60 to 470 over 16 s. The window's was no worse over two minutes. The generator's own lag was 20 to 61, and the slowest are probably starts that the entrance times out. |
| normal in 2 s | After 16 s, none was refused from 2 s on, though the p99 needed 8 s. **After two minutes none of the builds recovered in the 8 s that were left.** We did not find whether that was the host or a backlog of upkeep. |
| Git, which connects for each push | **Missed.** At 9,000 offered it kept 1,000 to 2,000 of 3,000, and 43,187 connections failed. The window did the same. |

Up to 230 fetches a run failed with any build; we did not trace them. [The run on separate machines](../measurements/full-size-of-format-9.md#thousands-of-pushes) has its own entry.

**At 250 pushes a second** with bursts, on eight servers and the small repository, no request failed in six runs of 10 s.

| ms, in three runs each | the window | credits and parcels |
|---|---|---|
| the loop's p50 | 96, 97, 93 | 96, 98, 94 |
| its p99 | 152, 150, 143 | 152, 163, 153 |
| the slowest loop through other servers, with the committer paused | 203, 231, 222 | **228, 264, 252** |

So the failover is within its 300 ms, but about 30 ms slower in each pair. We do not know why, nor whether this change caused it.

## Patience

Each late ping in an overload doubled the watchdog's patience, which then took 20 s to return. Now a server that has refused a push in the last 5 s waits twice as long from the start, or as long as its slowest ping of the last 2 s calls for.
Under a fake clock no push then leaves a committer whose pings take 300 ms, and a paused one is left in 0.6 s, where it was 4.15.

Ending the overload itself after 2 s failed a test: the patience lapsed in the middle of a wait, and the committer was passed over for 30 s.

## What it deleted

The decay of the window's rate, its rules for waves, for hopeless windows and for the backlog of an outage, and the count of runnable goroutines. It is no shorter: the window had 211 lines, and `credit.go` has about 250, beside 77 for the cheap refusal.
A burst still has an allowance of its own, and so have the pushes that an outage leaves.

## Wrong guesses

- That late ticks would show an overload of many repositories. We did not run that load until the last hour.
- That whatever is in progress when nobody waits for a processor has been stalled by the store. So it is after each batch of starts, and the allowance then grew with the overload. It now counts only after half a second with no backlog.
- That a test could bring about a refusal with a budget of 32 MiB. The test's real heap passed that, and it failed in CI.
