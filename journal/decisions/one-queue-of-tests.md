# CI runs its jobs from one queue

Topic: checking.

2027-01-09. **The target of 12 minutes is missed:** a run takes about 18. The bottleneck is the processor.

## The problem

CI took 18 to 24 minutes, and tests on the real clock failed by chance, starved by the simulation beside them. The number of seeds went by the number of cores, property tests drew new cases, and the newest clients were whatever was current. So a rehearsal said little about the real run. A Ceph that could not be installed passed.

## The options

| option | verdict |
|---|---|
| Separate cores for the tests on the real clock. | Not built. Each side would leave its cores idle when the other has work. |
| **Work on a fake clock runs in Linux's idle class.** | Chosen. It gives up a core as soon as anything else wants it. The other jobs start from one queue, the longest first, with one place for every four cores. |
| Fewer seeds, or fewer tests under the race detector. | That would be looser. |

The simulation has a fixed number of seeds, which [replay exactly](exact-replays.md). Property tests have a fixed seed, and the newest clients fixed versions. A job that fails lets the others run.

A schedule's process now collects its garbage at 32 MiB and not 128, which took 17% from its processor time. The planted bugs are compiled without optimisation, and the two longest tests of abuse run side by side. Those two changes were not measured by themselves. Goroutines that start with stacks of 16 KiB took another 8%, over twelve schedules. The rest of the profile is flat.

## Where the time goes

This is the run of 40de3b0b, on 32 cores, with some other tests beside it.

| jobs | processor-seconds |
|---|--:|
| the simulation, with its planted bugs | 10,119 |
| all tests | 6,661 |
| the race detector: `maintain`; all other packages | 4,335; 4,189 |
| compiling, with and without the race detector | 1,417 |
| the release, the drills, Ceph, other clients, the linters | 2,609 |
| in all | 29,330 |

That is 15.3 minutes of all 32 cores, and 12 minutes are 23,000 seconds. No order of the jobs can reach the target. The schedules and the tests of `maintain` must become cheaper.

## The rehearsals

| commit | result |
|---|---|
| a4c53aa5 | **Failed** in 1,807 s, beside much other load: the linter, tests that had not followed the new rules, and seeds of the simulation. Two faults of the product were behind those seeds: a collection that hung on its slot, and a push that moved no ref and applied twice. |
| bf61413a | Ended by hand after 729 s, since later commits had replaced it. It is recorded as failed. |
| 40de3b0b | **Failed** in 1,055 s, for the three causes below. |
| 678c9bac | **Failed** in 984 s, in two tests. That was the session's last run, so all its work was reverted until the next. |
| 4f1677b3 | **Failed** in 1,147 s, in one test. |
| 0f15e645 | **Failed** in 1,131 s: the linter, six tests and a seed of the simulation. It was the first run of the new loop, segments and SHA-256. |
| 2feefd31 | Ended by hand after 25 s, since it had been given the wrong temporary folder. It is recorded as failed. |
| 0e34ce33 | **Failed** in the drill `derived-files`, and was then ended by hand. |
| edcb9114 | **Failed** in 945 s, in one test under the race detector. |
| 03a58cd8 | The same code. **Failed** in 925 s, in that test again and in [a drill](../bugs/fixed/rollback-before-a-swap-leaves-a-lost-pack.md). It was too late to change code, so all the work was reverted again. |

- A fetch was 32 bytes over [its target](fetch-sizes.md) against Git 2.56. The packer was changed, in a73b1fcc.
- `TestRepairOfACopyLeavesItsLogsAlone` took two forks to share a pin, and once they had one each. Probably upkeep ran between them. It now repairs each pin through that pin's members.
- In seed 536872057, a restore to before the repository began left the lost log's `erased/` key. Servers rightly began no log beside it, and the simulated operator did not remove it. It now does.

An independent check read the two changed tests, and found the tests wrong and not the product. At its word, the first now also requires both memberships.

The next two runs had three more causes:

- In `TestChangedAnswersAreNeverRead`, a dial over loopback took more than the product's 1 s, under the race detector at a load of 250. That package's tests now allow a minute for it, as they did for a handshake.
- `TestRequestsOfQuietPushesAndColdClones` counted 6.67 reads for each push, where it allows 6.5. In 64 runs it counted 711 to 717 in all, or 729 to 734. If a checkpoint came just before a collection closed the generation, each later rollup read that one record again. The product was changed: a rollup now reads the index once and not twice, which saves 55 reads.
- `TestIndexesThatAreLoadedTogetherKeepToTheirShare` found three indexes pinned. The newest pack's is pinned outside the share, by design, and the race detector had let two others go first. The test now loads it first, and keeps its limit.

Of the failures of 0f15e645, three tests and the linter had simply not followed a change, or had not been run after it. The others:

- In seed 268435573, a push through a server that had just been cut off took 3.1 s, where 3 are allowed. It waited 350 ms for each of four peers in turn, and a collection then made it stale. The product was changed: once one committer has failed, the next are watched together. Four such peers had cost 1.45 s.
- `TestForkOnASlowStoreEndsInTime` rested on a tie between two events, and hid [an older bug](../bugs/fixed/collections-starve-a-slow-fork.md).
- `TestSmallCommitsCannotHaveLargeTreesReadWithoutEnd` counted reads by the bytes allocated: 394, or 500 to 507 under the race detector, whose pools drop their values. The bound was 500. It now counts the bytes read. That gives half the figure, so the bound is halved.
- `TestServersOneRotationStepApartWorkTogether` had been rewritten for [calls inside TLS](peer-calls.md), and now has a fake clock.

The drill `derived-files` had no violation, but deleted the path filters before their first use, and ended 6 s later, before they were made again. It now begins its damage once each kind has been used, and goes on for at least as many rounds of it.

**One cause is known and not mended,** since it was found after the session's last change of code. `TestCloneLoadsNoIndexOfOtherRefs` saw a pack's tail read twice. A request and the replica's own opening of its packs can both find the tail missing, and the second reads it again if the first has just ended. That costs one read. It showed in none of 100 tries as the code is, and in 43 of 200 with a delay at that place. `storedPack.Tail` should let only one caller read. We took it for rare, which was wrong: those tries had no race detector, and with it the test failed in both of the last two runs. The failures themselves were not traced, so that cause is likely and not proven.

An independent check read the changed tests. It judged the slow fork's **looser:** the old demand was right, and the product should be fixed. It judged the others as strict, or as following an ordered change. It asked that the simulation's bound on reads of an index be written as a number, and not follow the default. It also noted that a stampede's bound, with the 2,000 reads for verdicts, now exceeds S3's limit.

Outside CI, a cold depth-1 clone in `TestColdServerTakesBasesFromTheSnapshotPack` once made 54 reads, where 48 are allowed. That was not reproduced. The push in the same test varied from 29 to 38, probably because a store with no latency lets a read ahead end before it is waited for. With a latency it makes 28 to 31.

## A wrong guess

We took idle cores and a bad order for the cause of the long runs. With one queue the cores are busy, and the run is hardly shorter.
