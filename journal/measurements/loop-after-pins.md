# The loop and forks, timed in turn with format 4, on a starved host and a quiet one

Topic: the log.

2027-01-08. The commands are those of [the performance page](../../docs/performance.md). That page has the second set of runs, of bf4c51a2.

The first set, of b16207e4, is no result: the machine waited 200 to 1,200 s for its host's processors in each run, against under 12 s in the second.
It does show how both builds behave when starved. The new one's median was the better, and its p99 the worse in two pairs of three.

| three runs | 5935a5c | b16207e4 |
|---|---|---|
| loop p50, ms | 415, 235, 689 | 281, 201, 491 |
| loop p99 | 1,439, 1,342, 4,341 | 2,747, 1,721, 4,009 |
| accepted of 5,000 pushes a second by `git`, on four servers | | 3,692, 3,209, 1,925 |
| a fork's p50 at 500 a second, beside 500 creations, some of which were refused | | 4.9, 4.7, 9.6 s |

In the second set the busiest key was `cluster/id`, at 521 to 727 reads a second. With creations alone it had been about 80, [when a server kept 256 idle connections](../decisions/push-window.md).
Each new connection reads that key, so going back to 32 is the likely cause. That was not tested.
