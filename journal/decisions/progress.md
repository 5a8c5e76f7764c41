# Waiting by progress, not by the clock

Topic: storage and the cluster.

2027-01-09. Fixed timeouts made rivals [under overload](../bugs/open/overload-slows-the-committer.md) and [on a slow store](../bugs/fixed/slow-store-makes-rivals.md).
Each earlier change of a timeout mended one case and harmed another, since a sender could not tell a slow store from a committer with a slow link.

## The rules

1. A call that has taken a second has its server time one write and one read. After 2 s it asks for how long the committer has not got on, and leaves only if that is over a second and over three such trials.
2. A committer that was left, and whose own calls take three trials, is passed over for 30 s.
3. While a server is turning pushes away, each late answer to a ping doubles the watchdog's patience. An answer to any commit begins the ping's time again.
4. A verdict, or a landing's answer, is awaited until the log has stood still for 12 s, and at most 45 s.
5. A landing whose 30 s end with no answer can never apply, so it is refused. It was called unknown.

The last two [broke a promise, and were undone](#with-the-12-s-back). In the next section, "now" means with all five.

## Figures

All are single runs of separate processes on a crowded machine. Four servers took 150 changes in 30 s.

| | unknown at `61fd4104` | now |
|---|---|---|
| writes of 2 s | 12 | 0 |
| the same, pushes of 200 KB | 102 | 0 |
| the same, API commits to one branch | 115 | 0, and [32 refused](../bugs/open/slow-store-refuses-racing-commits.md) |
| no peers, writes of 2 s | 14 | 0 |
| the same, pushes of 200 KB | 136 | 0 |
| no peers, writes of 3.5 s | 117 | 0 |
| reads and writes of 2 s | 53, and 36 refused | 0 |
| no peers, writes of 2 s, API commits to one branch | not run | 0, and 40 refused |

With only the committer's writes 1.5 s late, the others' median went from 3.9 s to 0.1. With all its calls 0.5 s late it is not left, and the median stays at 1 s.

| `kedge-lab rate`, half a core for each server | failovers before | now | accepted a second before | now |
|---|---|---|---|---|
| 4 servers, 5,000 a second by a library | 2,252 | 296, all in the first 2 s | 841 | 851 |
| 6 servers, 6,000 a second, the committer at a low priority | 6,990 | 26 | 832 | 1,029 |

No outcome was unknown in those four runs. They were made before the third rule was confined to overloads. After that, the first had 23 failovers and took 630 a second, on a busier machine.

## Wrong guesses

- Doubling the patience only once a ping had exceeded it left 246 and 2,686 failovers in two runs. A starved server's delays are too uneven.
- Doubling it at all times [slowed the failover after brief pauses](../bugs/fixed/brief-pauses-slow-the-failover.md).
- With these rules alone, pushes of 200 KB on the slow store took 21 s at the median, and a few were still unknown. The trial showed why: a write of 2 s took 3 or 5, since the store's wrapper gave up each first attempt. With that mended they took 8 s.

## With the 12 s back

The fourth rule [broke `unknown-outcome`](../bugs/fixed/verdict-outlasts-its-promise.md), and the fifth only served it. Both are gone. Where all are slow, a receiver now leaves its stacker after 9 s, not 20.

These are the unknown outcomes among 150 changes in 30 s, on four processes. Each figure is one run, on a crowded machine.

| | `61fd4104` | `9bc05f7a`, with 45 s | with 12 s |
|---|---|---|---|
| writes of 2 s | 0 | 0 | 0 |
| the same, pushes of 200 KB | 142 | 0 in five runs | 40, then 0 in four runs |
| the same, API commits to one branch | 146 | 0, and 22 refused | 98 and 101 |
| no peers, writes of 2 s | 46 | 0 | 9 |
| the same, pushes of 200 KB | 143 | 0 | 25 |
| the same, API commits to one branch | 127 | 0, and 37 refused | 119 |
| no peers, writes of 3.5 s | 101 | 0 | 54 |

In those runs a receiver could keep its stacker for all 12 s. Leaving it after 5 s left 109 unknown.

Four servers on two cores were offered 5,000 pushes a second. The three builds took 816, 990 and 1,074, and left none unknown. [With 18 servers on those cores, some are unknown again.](../bugs/open/overload-slows-the-committer.md)
