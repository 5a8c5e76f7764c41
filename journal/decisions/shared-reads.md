# Beyond its share, a server has a peer read the index

Topic: the log.

2027-01-05. This stands.

## The problem

Every request waits for a read of its repository's index, and S3 serves one key 5,500 times a second. Requests on one server
already shared reads, 3 ms apart, but servers did not. In the [simulated fleet](../measurements/fleet-simulation.md), with four clients a server that
list refs without a pause, 40 servers answered 5,600 a second and 400 answered 5,900, each after 270 ms. Even 8 servers at the reference load
read the index just over 1,000 times in their worst second.

The aim: at most 1,000 reads of one index a second at any load and fleet size, throughput that grows with the fleet, and no cost to a small one.

## What must hold

A request may only rely on a read that is sent after it arrived. So a call to a peer is treated as a read by the caller, and as a request by the peer:
each waits for the *next* one. The same few lines keep the rule at every step, and nothing else about the peer matters, except that it reads the same bucket.
A copy of a bucket has the same cluster id and may lag, so the call also names the bucket's address.

## Options

All were built and run in the simulation. The last two columns are 8 servers at 250 loops a second, the mean of three seeds.

| | 400 servers: reads a second | their p99, ms | reads of the index | 8 servers: loop p50, ms | requests a second |
|---|---|---|---|---|---|
| 1. No sharing | 5,900 | 301 | 5,661 | 109.9 | 1,005 |
| 2. No peers; reads are 1 ms apart for each server in the fleet | 3,800 | 470 | 1,200 | 118.8 | 793 |
| 3. Always ask a peer | 98,000 | 23 | 334 | 116.7 | 391 |
| 4. Read until the share is used, and then ask | 89,600 | 71 | 1,049 | 111.7 | 869 |
| 5. Ask for all reads while more than the share is wanted | 97,300 | 21 | 470 | 115.4 | 396 |
| 6. As 4, but ask for all while twice the share is wanted | 97,300 | 21 | 470 | 111.6 | 872 |
| 7. As 6, with all calls going straight to one server | 26,100 | 68 | 548 | 111.0 | 872 |

We chose 6. A server's share is 660 a second divided by the number of servers, and the one that reads for the others adds at most 334.

- Option 3 is the simplest and the cheapest, and costs a small fleet 6%. It is there as `--direct-reads 1`.
- We expected 4 to do. But 400 servers that get busy together all get their one read back in the same instant. Those queue at the key for 70 ms, the
  shared read queues behind them, calls time out, and their callers read as well.
- In 7 the one server is called 25,000 times a second, all that the simulation lets it take. More readers would each have to read less often. So servers
  ask in groups of 20, through one of their own, and the busiest is called 10,800 times. Each call says how often it may still be passed on, so servers that
  disagree on the ranking cannot call in a circle.

**A small fleet is not quite untouched.** At the reference load it is at the limit, so some of its reads go through a peer: the loop's p50 is about 1% higher, which is
as much as runs of one design differ (7 is the same as 6 for 8 servers). Its p99 is within the noise, and it makes 13% fewer requests. Below 82 reads a second on each
of 8 servers, nothing changes.

## When a peer fails

The caller reads for itself, passes that peer over for a second, and pings it. Passing it over matters: the others do the same, so the next in rank takes over
within one timeout. A server that asks through its group waits twice as long as one that asks the reader, so a stalled reader does not send 400 to the bucket.
With the reader of 100 servers paused, the index was read 476 times in the worst second, and the p99 was 81 ms.

The timeout is 50 ms plus twice the latest read. It first counted only a server's own reads. A busy server makes none, so it went by its slow first one, and that p99 was 143 ms.

## Checks

Five bugs are planted in the simulation. Of 60 schedules, these many caught each:

| | |
|---|---|
| a request joins a call in flight | 6 |
| the reader joins a read in flight | 12 |
| a group's server joins a call in flight | 3 |
| a peer answers with a head that it confirmed in the last 3 ms | 33 |
| a late answer also serves later calls | 12 |

In 2 of the first 1,500 schedules, a server cut off from its 29 peers took just over the 3 s allowed for a push. So did 2 with sharing switched off.
The simulated network lacked the real rule that three silent peers stand for all, which five servers had never needed. Large clusters now have it, and the limit is as it was. Then 4,000 schedules passed, those included.

Forty real servers under 660 requests a second of the benchmark read the index 1,390 times a second without sharing and 550 with it, and no call went unanswered.
The median fetch took 34 and 39 ms, on a machine that was overloaded by other work. `kedge-lab torture --direct-reads 1` found no violation in 146,917 operations under 91 faults.

## An independent check

It found no stale answer. `TestEveryAnswerWasTheIndexDuringItsRequest` has 45 servers that disagree on the ranking, with late and lost calls, while the index changes and is deleted.
It found that a server passed over only the last peer that had failed. With two bad ones at the end of the ranking it asked each in turn for ever, and then read for itself: 30 times of 30. It now passes over them all.

## What remains

- The bound needs servers to agree on the ranking. Each further server that some take for the reader adds up to 334 reads a second.
- A peer keeps an empty replica of a repository that it has read for, until that has been idle for `--idle-after`. With hundreds of servers a share is one
  read a second, so even a lone clone's second request leaves up to two of those.
- Two copies of a bucket behind the same address, as with a store on each machine's `localhost`, cannot be told apart.
