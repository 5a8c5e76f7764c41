# An independent check of changed and removed tests

2027-01-05. It had written none of the changes that it judges. Nobody else has read its own, which are marked **Mended** or **Replaced**.

## Changes since 8e42762

| change | verdict |
|---|---|
| Reserving ports; a dead process's last lines | Sound. No other place finds a port free and binds it later. |
| Git's output is awaited to its end | As strict. The request's timeout still ends it, with its helpers. |
| The link event; the cost meter | As strict. No assertion changed, and no reading is dropped. |
| The stopwatch that leaves out stalls | Accepted. The limits are the same, and only a gap of over a second in the test's own process is left out, which a server cannot cause. |
| The skip in `TestBriefOutageFailsNoRequest` | **Mended.** A stall excused failures that had come before it. Now it excuses only later ones, and an earlier one fails the test. |
| Shards in `.ci/run` | Nothing is lost. On a package of nine tests with one failing, each ran once and the step failed. By reading, so does a list that is empty or does not build. |
| `TestImportKeepsADefaultBranchThatHasNoCommit` | The old case was wrong: it demanded [a bug](../bugs/fixed/import-unborn-head.md), whose absence is now tested. **Mended:** it no longer showed that `--replace` moves the default of a repository with branches. |

## Fault tests between 8fbd709 and 8e42762

| test | verdict |
|---|---|
| `TestUnsentBodiesOnAnyRouteKeepNobodyOut` | **Mended.** Its 100, 4,096 and 200 were connections beyond the room, all of which had to be dropped. But in the end one route filled the room, so the others need not have counted. The first form is back beside it: all routes fill the room, with 100 more. 101 are dropped. Only a stall of the machine of over 30 s excuses the count. |
| The rule `whole`, after seed 7919 | As strict, by reading `revival.go`. It fires as before, but for a keyed repeat whose refusal the record proves right. Whatever is unknown counts as broken. The seed stays failed. |
| The tests of relays in `lab/e2e` | Each has a successor on a cold server, with the same fault, sizes and limits. That of a long outage now also demands that nothing changed. |
| `checkHeap` leaves out the ballast | Accepted. At the tests' budgets it subtracts exactly the ballast. |
| `TestFullCache` counts blocks; `TestSmallPushesThatExpandFarTakeTurns` has 12 processors | Accepted. Files are sparse now, and the limit is the same. The second needs fewer processors than pushes. |
| `TestOneSubjectsUploadsCannotFillTheDisk` | Accepted, as [before](../decisions/fault-check.md#later-that-day). |
| `lab/sim` | No limit or count of seeds fell. "skipped push" need no longer happen, since nothing is skipped. The index's limit leaves out the record that it carries, and the whole has one of 64 KiB. `TestFleet` and the operator were not judged here. |
| `lab/torture` | Only rules, faults and drills were added, but for `whole`. |
| The "slightly looser" unit test of 01e011d | **Not judged.** That commit is lost, and nothing in the tree names the test. |

## The 72 tests that were removed

Successors were matched by name and subject. About half of the old bodies were read, and few of the new.

| removed | why that is safe, or what took its place |
|---|---|
| `cache`: 8 of whole downloads | They moved with the code to `blocks`: `TestReadingResumes`, `TestReadersShareARead`, `TestReaderDoesNotInheritAnAbandonment`, `TestFillDoesNotWaitForARead`, `TestRepairReadsOnlyWhatIsDamaged`, `TestStalledHugeFilesAreBoundedAndDelayNoSmallerOne`. |
| `replica`: 5 of peers | In `blocks`: `FuzzCall`, `TestBytesComeFromTheBucketIfTheOwnerFails`, and three of stuck or cut-off peers. |
| `replica`: 11 of budgets, pacing, warming and partial packs; `pack`: 4 of partial and awaited packs | [The mechanisms are gone](../decisions/one-cache.md). What they promised is in `TestColdReplicaReadsOnlyTheLargeBlobThatIsAskedFor`, `TestLargeBlobIsServedThroughADiskThatIsDamagedOrTooSmall`, `TestRepackMovesNoBytesUntilTheyAreNeeded`, `TestLargeBlobIsNeverWholeInMemoryAndDamageToItIsNoticed` and `TestPackOnDemandEqualsTheWholeForAnyTail`. |
| `smarthttp`: 6; `push`: 4; `cluster`: 1 | [Nothing is relayed](../decisions/no-relays.md). `TestHeadersCannotNameAPushOrChangeItsAnswer` shows that the headers do nothing. |
| `lab/e2e`: 8 | Renamed, or replaced as above. `TestFullQueueRefusesClearly` was [judged before](../decisions/fault-check.md#later-that-day). |
| `admit`: 7; `revocation`: 1 | In `flow`: `TestAnnouncedLengthCostsNothingAndSentBytesDo`, `TestConnectionOutlastsAnIgnoredBodyAndALongAnswer`, `TestStartIsTurnedAwayClearlyAndABegunAnswerIsNot`, `TestWhoGivesWayInAFullPool`, `TestRequestThatWaitsForMemoryHearsOfAnOutage`, `TestRateBindsRevocationsThatComeOneAtATime`. |
| `scratch`: 3 of the disk's budget | `TestDiskIsSharedAndGivenBack`, `TestRequestIsChargedForTablesAndGetsAllBack`, `TestSpoolThatFoundNoRoomIsNeverFinished`. **Mended:** nothing checked that the room is that of the real disk. `TestUploadsGetNoMoreRoomThanTheDiskHas` does. |
| `upload`: 3 of `--deepen` | As strict in protocol v2. **Weaker in v0:** a deepening that would cut another ref was refused, and now cuts it. That is [open](../bugs/fixed/deepen-cuts-other-refs.md), with a test that is expected to fail. |
| `commit`: 2; `memo`, `markup`, `upload`: 1 each | Prewriting, the memo's map, the renderer's workers and the heavy lane are gone. |
| `ingest`, `pack` (merging), `packer`, `wal`, `bench`: 1 each | `TestCheckAcceptsADeeperBaseAndNoticesADroppedOne`, `TestRandomPushesMergesAndCollectionsLeaveASoundList`, `TestOnlyAWaitForTheLockGivesBackTheProcessor`, `TestLateCreationIsJudgedAfterItsDeletionIsForgotten`, `TestArrivalsKeepTheMeanRate`. |
| `TestNoRetiredWords` | A rule of style, and no promise. |

## Tests that could fail by chance

| test | cause | change |
|---|---|---|
| `TestAtomicStockGitPassesButForServingRefusedCommits` | Four new clients came each second, whether or not stock Git had answered the last, so a slow one queued past the 90 s timeout. With 250 ms added to each request, it broke `available` 1,027 times. | **Replaced.** Against stock Git alone, each race to create a repository waits for the one before. No rule or timeout changed. With the same delay it passes, and the slowest request takes 19 s. |
| The planted bug `conflict-is-twins` | The first schedule to catch it was the 408th. At that rate one change in 40 would have had it missed in all 1,500. | **Replaced.** It has seeds of its own, in which 15% of swaps are slow, and 9 of 60 catch it. The symptom and limit are the same, and no old seed changed. The real code passed 150 of them. The next rarest, `splice-restored-log`, took 129. |
| `TestSplitServersCommitInAFewWritesOnASlowStore` | Up to 2% of runs are over its eight writes, by chance, and it failed if three of five were. | **Replaced.** It fails if 9 of 32 are, with the same limit and load. If one run in five were over, it would fail 17% of the time, where the old one failed 6%. The two are equal at about one in eight, and below that both nearly always pass. |

## A second reader

It had written none of these changes. Nobody else has read what it marks **Mended**, or the last row.

| change | verdict |
|---|---|
| Stock Git's races to create take turns | Accepted. Each race still has all its rivals, and no rule changed. Races overlap less only where stock Git takes over a second, and no run against Kedge sets the option. |
| `conflict-is-twins` | As strict. The edit, symptom and limit are the same, and no other seed draws more dice. 3 of 25 caught it. |
| The slow store: 9 of 32 runs | As strict, with the sums done again. At one run in eight over the limit, the old failed 1.6% of the time and the new 1.4%, and above that the new fails more. At 2%, the new fails under once in ten million. |
| `TestUnsentBodiesOnAnyRouteKeepNobodyOut` | Stricter: the old case has its numbers, and the push and clone follow even after a stall. **Mended:** [both cases could fail by chance](../bugs/fixed/tests-after-a-stall.md). |
| `TestBriefOutageFailsNoRequest` | Stricter. A failure before a stall now stands, even if a later one is excused. |
| `TestLaterPushesToAForkCostOnlyAReadOfItsPinAndItsMembership` | It allows the two reads that the fix costs, and now counts those after the answer. **Mended:** any two requests would have done. Now they must be reads of an index, and all others be as many. |
| `TestADrainEndsAJobAndSaysSo` | As strict. Its job of a minute must still be ended, with the same words and a clean exit. That this now waits for the drain's timeout is the fix, which `TestADrainLetsJobsFinish` demands. |
| `TestDeltasWhoseBasesAreCollectedDoNotGrowWithoutBound` | Stricter. The bounds are the same, and the one error that it allows is demanded exactly when the bases are kept. |
| `TestLargeBlobIsFinishedFromALaterPack` | Its own change: the blob has 2.25 MiB, not 1, so that it is still streamed after [this fix](../bugs/fixed/held-blob-damaged.md). No assertion changed. |

## Late changes, judged by another reader

| change | verdict |
|---|---|
| The drill `swept-blocks` (999ffc9) | Stricter. It only adds the round with a collection, where time ran out before it. No limit, seed or rule changed. |
| `awaitExpiry` (fecaa73) | As strict. It waits for the same position. `gc` may fail only if its report says that it was held back, and must fail then. |
| `Rig.Collect` accepts status 3 (fecaa73) | As strict. `gc` gives that status only after it has run to its end, where it gave 0 before. The rule `collected` does not use it: it asks only once the API's report counts the garbage as dropped, so a collection that is held back raises no false alarm, and the drill `answers` fails if it never asks. No drill checks that a status of 3 is deserved. |

It also tried to break three fixes.

- **A check that is cut off (1b93ff7)** passed on another store's 404. That is [fixed](../bugs/fixed/cut-off-check-finds-another-store.md). By reading, the other groups of reads return their first error, and drop what a read that was cut off concludes.
- **A folder that was moved aside (54b008a)** holds. A listing and a 404 fail, since the read of `cluster/id` follows them. A read of a range still succeeds, but such a key's bytes never change.
- **Receipts that are found in the log (8d20cd0)** hold, by reading only. Each of the three places that finds an acceptance vouches for it.
