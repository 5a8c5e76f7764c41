# Split servers on a slow store

Topic: storage and the cluster.

2027-01-05. This stands. It follows [the fault check on Ceph](../measurements/ceph.md#the-fault-check), where pushes missed their 12 s when
servers could not reach each other and a write took up to a second.

## The test

`TestSplitServersCommitInAFewWritesOnASlowStore` has eight servers take 25 pushes a second under a fake clock, from cold. They have no peers, or form
three groups. A read takes a quarter of a write. Waits are cut off at 10 s. The table gives the slowest push of a run in seconds: in the
middle run, and in the worst. There were 20 runs before and 300 after.

| a write takes | 0.3 s | 0.6 s | 1 s |
|---|---|---|---|
| no peers, before | 2.4, 3.0 | 5.5, 6.1 | cut off |
| no peers, after | 1.8, 2.8 | 3.5, 5.4 | 5.8, 7.3 |
| three groups, before | 3.4, 4.4 | 8.6, cut off | cut off |
| three groups, after | 1.8, 2.5 | 3.5, 4.7 | 5.7, 7.3 |

## The causes

We had blamed the length of the chain from a lost swap to adoption. But that is six writes, and it is unchanged. The rest was contests for the lead, each of which
began adoption again. All the changes only decide when to write.

| cause | change | the middle run at 1 s with three groups, without it |
|---|---|---|
| The estimate of a write began at 30 ms and rose only with won swaps, which timed out. | One small write of 200 ms or more sets it, up to 1 s. The store is then *slow*. | cut off |
| Each forwarded push made a group's committer forget its losses, so it raced and did not announce. | Not on a slow store. | 9.5 |
| Every server that had peers' pushes or markers retried after a loss. Two would win in turn. | On a slow store only a busy one does. | 8.7 |
| A winner with peers looked for markers only after four wins. | After two. | 7.9 |
| A second between wins ended a streak, and two seconds a yield. | Each lasts at least three writes. | 7.4 |
| A committer was left after 2 s, so its peers became its rivals. | They ask it how slow its writes are, and wait for four more. | 7.4 |

Those figures are of five runs each. The tests fail without any one of these but the fifth.

One held-up write must not slow a healthy store's pushes. So a quick write lowers the estimate at once and cuts a yield short. A swap's first timeout
is at most 2 s or three writes, and the pause after a failed swap at most about 2 s.

With these changes (61652d2) the test failed once in 100. It judges the middle of five runs, and at 0.3 s with no peers 9% of runs were over its eight writes. Traces showed
latecomers taking the lead. A newcomer now gives way if the log moved while it wrote its record, and a winner with no peers keeps looking from its first win. That left
4% of such runs, by which the test would fail about once in 2,000. It [now judges 32 runs](../reviews/checked-tests.md#tests-that-could-fail-by-chance).

## Not kept

- **Nobody retries after a loss,** not even a busy committer. No better.
- **A leader with two wins retries once.** No better.
- **Every first win looks for markers.** With three groups and one push a second, the middle run fell from 9.1 to 6.5 s. But each push to a quiet repository would add several listings to a store that is already slow.
- **One late listing after a first win; a longer watch; no yield on arrival; yielding again after one swap.** At one to three pushes a second, none helped clearly.

## What still fails

At one push a second and a second a write, the middle run's slowest push takes over 9 s and some are cut off. Before, most were. Nobody has work enough to keep the lead. ([Since mostly fixed](../bugs/open/no-peers-on-a-slow-store.md).)
A committer whose first read and write take over 1.75 s does not yet know that it is slow when asked.

Seed 2805 on Ceph was run once, on 61652d2, at a load average of 94 to 167 on 32 cores. **It failed.** In 73,686 operations no safety rule was broken and no push failed, where 28 violations
had been. But two forks of busy repositories took 15.5 and 18.1 s, and 15 s is the limit. The first spent 14.5 s before any fault, while the median push took about 0.9 s. A fork waits for a checkpoint, its holds and
its own entry in turn. We have not found which took the time, nor ruled out that longer yields add to it: a checkpoint is never announced. The slowest push took 11 s.
