# An independent check of changed tests

2027-01-06. It had written none of these changes. It compared each test before and after.

| commit | test | verdict |
|---|---|---|
| `308aabf` | `TestImportOutlastsCollectionsAndKills` | As strict. Four lines that start the import moved into a function, unchanged. Its faults, waits and assertions are the same. |
| `b705513` | `TestCopyIsNotRefusedAfterItsLabelIsForgotten`, and the like for a landing | As strict. Only their setting up changed. |
| | `TestCopyOfARefusedPushIsStoppedThoughItsLabelWasAlsoAccepted` | As strict for its bug: the log still has a refusal and then an acceptance with one label, and the copy must be stopped. The second push now goes straight to the log, since one that is still uploading is refused. That is [a cost](bug-git-push-refused-as-a-copy.md) of the fix. |
| | `TestPushThroughAViewHasNoLabel`, now `TestEarlierBuildsCanReadThePositionUnderAView` | As strict. The same patterns are matched against the unescaped path, which is what an older server reads, and what it matched before. |
| | `TestWhoIsRedirected` | As strict about who is sent where. It passes over exactly 48 zeros. `TestCopyOfAPushThroughAViewIsToldFromARival` needs them to be there. |
| | `TestNoCopyOfAPushAppliesIfGitSaysRejected` | Stricter. Two cases that were expected to fail must now pass, as `TestCopyOfAPushThroughAViewIsToldFromARival` and `TestPackThatCannotBeStoredStopsItsCopy`. One that is still open was added. |
| `611cc99` | `TestNotesNameAnyNumberOfLostLFSObjects`, `TestTallyOutlastsCheckpointsForksAndUndeleting` | As strict. They now delete an object's note with it. A collection writes notes, so otherwise they would no longer need the tally. |
| `8128e28` | `TestFileWithAllItsBlocksIsACopyOfTheStoredOne`, `TestFillDoesNotWaitForARead`, `TestNextRunHashesOnlyBlocksThatWereNotVouchedFor` | As strict. An argument's type and a field's name changed. |
| `c40cb3c` | The comparison with stock Git in `internal/git/upload` | As strict. The old one demanded [stock Git's fault](bug-shallow-commit-never-sent.md). Only lines for commits that the stock client lacks are left out, and only on its side. Kedge's file must equal the rest, and the objects are compared as before. |
| `c41c09d` | `TestFleet` | Stricter. All 55 ceilings were worked out before and after. In each phase, those on requests and on reads of the index fell by 25, on bytes read by 2.25 to 3 MB, on the busiest zone by 1 to 1.25 MB, and on the median loop by 5.5 ms. The other 30 are the same, and so are the workload, the seed and the other checks. |

**Also staged, and held:** a failure at each call to the store in a push, a fork, a sweep and a revocation after a long silence; repairs of a shared record from randomly damaged copies;
a landing whose objects are collected twice under it; restores of random histories; and stores that close, reset or redirect their connections.

**Seen, and since fixed:** during a sweep, [a second long job of upkeep got no processor](bug-sweep-starves-long-jobs.md).
