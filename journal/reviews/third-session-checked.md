# The fixes since 61fd4104, and their independent checks

2027-01-09. The third session of the round for correctness. It was to end all the bugs that were left, and did not: 14 of 68 were closed, and 6 were added. The format is still 8.

## What was done

- **Throttling.** Bulk reads are [paced, and the log's pass them](../bugs/fixed/blocks-starve-the-log.md). On 40 processes no push or clone then failed, in one run of each case.
- **Slow stores and overload.** Servers [wait by progress](../decisions/progress.md). The committer's stall never showed on one machine, so that fix is untried where the bug was seen. Handovers are deleted.
- **Three new losses are fixed:** [a cache's only copy after a restart](../bugs/fixed/restart-evicts-the-only-copy.md), [a mirror's other credentials](../bugs/fixed/mirror-misses-changed-credentials.md), and [`--push` after a recovery](../bugs/fixed/push-mirror-follows-a-recovery.md).
- **A rescue** presents no unproven ref as proven. Tokens expire by the store's clock too, and a revocation waits for its token's changes.
- **Large repositories are not done.** `gc` still [reads out of proportion](../bugs/open/gc-outgrows-its-loan.md). At 2.9 GB, on four overloaded cores, it had not ended after 1,500 s, and a clone with no graph began after 430 s.

Three fixes were undone, since their regressions were worse than their bugs: [the record of `--push` in the bucket](../decisions/push-record.md), [a pool for excess memory](../bugs/open/memory-is-not-bounded-in-sum.md), and [a rule for a backlog's memory](../bugs/open/backlog-after-an-outage.md).
None of the eleven older losses was closed. Only the mirror's hidden refs were worked on.

## What it cost

- **A verdict can now take 45 s while the log moves.** The design promised an end after 12 s, and its text was changed. No outcome can both be known under overload and be given up that soon. [It has since been undone.](../bugs/fixed/verdict-outlasts-its-promise.md)
- A paused committer [is left after 4 s in an overload](../bugs/fixed/overload-slows-the-failover.md), and a quiet push makes 7.0 reads in place of 4.4.
- On a store that refuses 80%, 60 small LFS downloads took 124 s in place of 22.
- A union file can get [a new false conflict](../bugs/fixed/union-misjudges-a-repeat.md). A mirror that uses askpass can need one `--force` after the upgrade.
- `mirror --push` [lags by 18 to 26 s](../measurements/mirror-lag.md), where 392d35b took 0.24. That came earlier in the round, and is measured only now.

## The checks

Three checks of 61fd4104 made 17 finds. Five checks of the new fixes made 27, of which about 20 were regressions. A second reader of the tests found one more loss, and four entries that were wrongly filed as fixed. No check lost an acknowledged push under faults. The machine was overloaded for most of the time.

On 61fd4104, one check found that 101 of the 226 promises held in records, and 104 in spot checks. `overload` and `small-upload` were broken, and `scale` needs more than one machine.
Of the 17 that the other two took, `mirror-lag`, `client-routes`, `copy-metrics` and one alert of `deploy-files` were broken, and are fixed. `known-stores` lacked versitygw, and `copy-whole` has only a loose rule.

**`bystander` was broken again, and is not traced.** On 18 servers, with overlapping faults and twice the load that their cores could take, 86 of 55,882 requests failed as one healthy replica stood still for 12 s.
A run with one fault at a time passed. Two more gave no verdict, since too little succeeded. In another, `mirror --push` once failed on a refused connection.
In 51 minutes of steady load, no goroutines, descriptors or disk leaked. One server's memory rose to 416 MB without levelling off, and fell to 35 when idle.

**No independent check has run** 5645edea, fe842543, 13f3b5d6, f5d87d02, 1c23e949, c36370a8, 85f2aa99, 8a4b4492, the mirror's part of ddfb68a1, or 004e28d3. The fix for damaged revocations was only read.

Leads that nobody followed:

- With about a tenth of the store's requests faulted, `gc` failed 15 times of 20, and on 61fd4104 3 of 5. Those that were traced had failed to swap `maintain/ticks`.
- A `gc` that finds no disk says only "try again shortly". Twice the objects cost it 2.7 times the processor time, on both builds.
- A sweep that is already running can delete a deleted fork's files after `repair` has [pinned them again](../bugs/fixed/repair-fails-after-undelete-as.md), and exited with 0. That was read, and not staged.
- Pushes at 250 a second through a total throttle of 4.5 s once got 98 refusals and 10 unknown outcomes.
- In a mixed cluster, one request was admitted just after a revocation that every known server had confirmed.
- Erased repositories' empty `hooks/` keys outlast sweeps. `repo list` omits a repository whose index is lost. Mirrors over SSH with LFS leave sockets in the temporary folder.
- Real SSH, JGit, keys by URL, and gatherers above 2,000 pushes a second were not tested.

## The last runs

| run | build | result |
|---|---|---|
| The 241 scripts of earlier finds | 004e28d3 | All held. |
| The 44 scripts of this session's finds | 004e28d3 | 39 held. Three show what is still open: shallow bases, the union's conflict, and askpass after the upgrade. One reads a gauge where the fix added a counter, and one needs a repair to fail. |
| Both recorders, unchanged, seeds 9401 and 9402 | 004e28d3 | Both passed. |
| CI, on an overloaded machine | 4e0f3c4e | **Failed** in three tests: [a ping's deadline](../bugs/fixed/ping-test-had-a-deadline.md), [the simulation's administrator](../bugs/fixed/simulation-waits-for-a-lost-index.md), and the release, since files had been deleted from Go's cache. |

Only the simulation and the documents have changed since 004e28d3.

## Tests that changed

A second reader saw each of these.

- **Gone with handovers:** six tests. The quiet log's is as strict as it once was.
- **Looser:** `TestCommitterThatIsShortOfProcessorsIsNotLeft` lets three pushes leave, and a separate expected failure shows that. Two expected failures about throttled fleets were replaced, though neither was met.
- **Stricter:** `pruneDespiteLosses`, and the model of purges, which skips no history and checks readers of earlier positions.
- **Not seen to fail:** two tests of pacing, the reads of the retry test, two of repaired pins, and those of the store's clock, of unfinished writes and of a refused LFS object. CI does not run the model's seed 13.
- `costs-that-stay` and `waits-that-were-not-traced` still have no expected failure.

## Next

1. `bystander`, on a quiet machine, and the leads above.
1. Checks of the commits that none has run.
1. After the last fix: both recorders with three seeds each, every drill, the old buckets, and the round's cost.
