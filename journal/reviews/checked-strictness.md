# An independent check of changed tests

2027-01-06. It had written none of these changes. It compared each test before and after.

| commit | test | verdict |
|---|---|---|
| `308aabf` | `TestImportOutlastsCollectionsAndKills` | As strict. Four lines that start the import moved into a function, unchanged. Its faults, waits and assertions are the same. |
| `b705513` | `TestCopyIsNotRefusedAfterItsLabelIsForgotten`, and the like for a landing | As strict. Only their setting up changed. |
| | `TestCopyOfARefusedPushIsStoppedThoughItsLabelWasAlsoAccepted` | As strict for its bug: the log still has a refusal and then an acceptance with one label, and the copy must be stopped. The second push now goes straight to the log, since one that is still uploading is refused. That is [a cost](../bugs/fixed/git-push-refused-as-a-copy.md) of the fix. |
| | `TestPushThroughAViewHasNoLabel`, now `TestEarlierBuildsCanReadThePositionUnderAView` | As strict. The same patterns are matched against the unescaped path, which is what an older server reads, and what it matched before. |
| | `TestWhoIsRedirected` | As strict about who is sent where. It passes over exactly 48 zeros. `TestCopyOfAPushThroughAViewIsToldFromARival` needs them to be there. |
| | `TestNoCopyOfAPushAppliesIfGitSaysRejected` | Stricter. Two cases that were expected to fail must now pass, as `TestCopyOfAPushThroughAViewIsToldFromARival` and `TestPackThatCannotBeStoredStopsItsCopy`. One that is still open was added. |
| `611cc99` | `TestNotesNameAnyNumberOfLostLFSObjects`, `TestTallyOutlastsCheckpointsForksAndUndeleting` | As strict. They now delete an object's note with it. A collection writes notes, so otherwise they would no longer need the tally. |
| `8128e28` | `TestFileWithAllItsBlocksIsACopyOfTheStoredOne`, `TestFillDoesNotWaitForARead`, `TestNextRunHashesOnlyBlocksThatWereNotVouchedFor` | As strict. An argument's type and a field's name changed. |
| `c40cb3c` | The comparison with stock Git in `internal/git/upload` | As strict. The old one demanded [stock Git's fault](../bugs/fixed/shallow-commit-never-sent.md). Only lines for commits that the stock client lacks are left out, and only on its side. Kedge's file must equal the rest, and the objects are compared as before. |
| `c41c09d` | `TestFleet` | Stricter. All 55 ceilings were worked out before and after. In each phase, those on requests and on reads of the index fell by 25, on bytes read by 2.25 to 3 MB, on the busiest zone by 1 to 1.25 MB, and on the median loop by 5.5 ms. The other 30 are the same, and so are the workload, the seed and the other checks. |

**Also staged, and held:** a failure at each call to the store in a push, a fork, a sweep and a revocation after a long silence; repairs of a shared record from randomly damaged copies;
a landing whose objects are collected twice under it; restores of random histories; and stores that close, reset or redirect their connections.

**Seen, and since fixed:** during a sweep, [a second long job of upkeep got no processor](../bugs/fixed/sweep-starves-long-jobs.md).

## Later changes

Another reader, who had written none of these, checked every line of a test that was changed or removed from `895f9e3` to `56616e4`.

| commit | test | verdict |
|---|---|---|
| `1483f67` | `TestCopyOfAPushThatTheLogNeverSawDoesNotApply`, `TestRefusalBeforeTheLogLooksForACopyAndStopsAnother` | **Weaker than at `b705513`, and not than at `dcdfa21`,** which had neither test. That a refusal for bytes, refs or a rate stops a copy is now an expected failure, since [that part of the fix was undone](../bugs/fixed/refusals-fill-the-owner.md). No case was dropped, and the README has the issue. |
| `0122e5f` | `TestNameWithTwoAddressesLeadsToTheOneThatWasChecked` | Stricter. The other store is now met by the request that is sent unchecked, where a check had come to meet it. With the address left out of that request, it fails. |
| `f39a3b1` | `TestCorruptTableAdmitsNoRevokedToken`, `TestRevocationOutlastsARestoreThoughATableIsDamaged` | As strict. Their server has little memory, so that it still reads the table that they damage. |
| | `TestRevocationOutlastsARestoreThoughATablesRootIsDamaged`, now two tests | Stricter. It must now pass, also after a restart, and is expected to fail only for a table that is too large for memory. |
| `683409c` | `TestLargeDeliveriesShareTheirRoomAndSmallOnesPass` | As strict. A call has one more argument. |
| `32ca3ac` | `TestTheGuidesBalancers` | Stricter. HAProxy gets one more line of the guide, and there are two more cases. |
| `1a76eb0`, `53a18d2` | `TestViewOfAFolderHasNoOtherAgentsBranch`, `TestPastedTokenIsNotTakenForAnID` | Stricter. They have the old cases, and more. |

**Promises:** since `dcdfa21` no promise's words have changed in [the list](../../lab/promises.md). Only the evidence has. `bystander`, `failover-time`, `once`, `undo`, the limits and a landing's lifetime are newly marked as broken, and `no-starvation`, `successor` and `refused-is-final` name more ways.

**Flakes:** the tests that are new since `dcdfa21` were read for timings, and run 4 to 25 times each on a starved machine. None failed. One could be made to, by a store that takes 1.5 s:
`TestCopyOfAPushThatTheLogNeverSawDoesNotApply` took for granted that a refusal is logged within its second. It now pushes anew until one has been, and then checks the same. Another independent check found that weaker: it passed a planted bug that logs one refusal in ten. So the test now pushes anew only after a refusal that took a second, as that check proposed. The same check found [the change to `TestDoor`](../bugs/fixed/door-test-races-its-deletion.md) as strict.

## The last changes

An independent check read these later changes. `dcdfa21` had none of these tests.

| commit | test | verdict |
|---|---|---|
| `e4276b5` | `TestCopyOfAPushThatTheLogNeverSawDoesNotApply` | Stricter. |
| `6f7163d` | `TestCommitterWhoseReadsAreSlowIsWaitedFor`, now `TestCommittersWhoseOwnReadsAreSlowAreLeftInTime` | **Reversed on purpose,** since it asserted [the regression](../bugs/fixed/two-slow-committers.md). |
| `d6ab5af` | `TestManyOwnersKeepAtMostTwoOfTheLargestBodies`, now `TestManyOwnersKeepBoundedBytesOfHugeBodies`, and `TestOneOwnersSlowReceiverLeavesRoomForAnothersLargestDelivery` | Stricter on memory. **Weaker on fairness,** which is now an expected failure. |
| `27a5983` | `TestPushAppliesOnceHoweverGitGetsItsToken`, `TestStaleTokenGivesWayToAGoodOne` | Seven passing cases of a stale `.netrc` became one expected failure. |
| `4f4431d` | Its case of `/only/` | Stricter. |
