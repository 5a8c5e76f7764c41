# The last fixes of format 10 were checked

2027-01-11. Seven independent checks, by models, ran the real programs as separate processes. The machine's load was often over 100, so their times are weak evidence.
None lost an acknowledged push or saw a stale ref on a sound store. [The final check](final-check-of-format-10.md) came after them.

## Before the fixes, on 4ab82d53

Three checks made 14 finds: three in the core, five in the clients and six in the operator's tools. Five were regressions of this round, in whole or in part. Each has a fix, and a file in `bugs/` that names its script. All 272 scripts of earlier fixes held.

| recorder | seeds | result |
|---|---|---|
| The first | 101, and 102 with an upgrade | **Broke** `ends` twice in each, by [a slow `gc`](../bugs/open/slow-gc.md). |
| | 103 on 19 servers, 104, 105 | Held. |
| The second | 201 | **Broke** `wait-lands`, before it knew of the 428. |
| | 202, 203 with an upgrade, 204 on 19 servers | Held. |
| The third | 301, 304, 306 | **Broke** `ends-in-time`, where two waits added up. That led to [a fix](../bugs/fixed/outage-that-ends-read-only-outlasts-15s.md). Its checker had first crashed on 304. |
| | 302 and 308, with upgrades | **Broke** five rules, and then `ends-in-time`, as 81d06a91 does by itself. Since 302 it only notes four known bugs of that release, where an old server answered. |
| | 305, 307 | **Broke** one rule each, by its own mistakes: a documented error in the log, and a skewed clock. |
| | 303 with an upgrade, 309, 310 | Held. |

The recorders have lost their excuses for a new hook's first 31 s, and for an undelete beside a server of format 9.

## Of the fixes

Four checks made 16 more finds. The fixes had caused six, which are fixed again. These four are open: [a fork of a large mirror](../bugs/open/fork-of-a-large-mirror-never-withholds.md), [files that `repair` cannot make again](../bugs/open/repair-cannot-remake-what-the-manual-says.md), [a wait in its carrier's stack](../bugs/open/carried-change-can-still-end-as-dropped.md) and [a very slow store](../bugs/open/slow-store-refuses-racing-commits.md).

The checks only read d439d939, dbf172ab, 9ddcc69d, 4ecfe6ad, d09ed432, 3a467171, 1bb243f6 and 68581e96. None looked at the tracing's fix.

### Tests that are weaker than an earlier form

| test | how |
|---|---|
| `TestThrottledReadWaitsLongButNotForEver` | A prefix that suddenly refused everything had to be outlasted for 50 s, against the promise of 15. Now only one that was already overloaded must be. |
| `TestLandingIsKnownByItsCommitsWhereNoRecordIs` | It wanted an amended commit refused. It now wants that to land once. |
| `TestUnmarkedCopyStandsOnlyForItsOwnSource` | Its pick comes 61 s after the copy, not 1 s. [That minute](../bugs/open/unrecorded-landing-with-its-own-people.md) is a known issue. |
| `TestHeapWatchBlamesNoRequestForARestore` | Its first form wanted a cut at nine eighths of the memory, beside a restore. It now wants one at eleven. |
| The test of Dulwich and SHA-256 | It expects the refusal, which Git's own server gives too. |

About twenty new tests were not seen to fail first. They are most of those of `repair`'s remaking, four of landings, four of Git's protocol, and three of webhooks, readiness and a change's time.

### Tests that were thought to fail by chance

Under a load of about 100, `TestColdServerTakesBasesFromTheSnapshotPack` passed 150 runs, and `TestRacingCommitsAllLandOnASlowStore` 40. So the cause of the former's one failure is still unknown.
200 runs of `TestRequestsOfQuietPushesAndColdClones` outlasted Go's ten minutes, which shows nothing. The tests of pruning no longer need to end within 20 s. `TestAQueueOutlastsKillsAndPauses` was not examined.

### Functions that no program reaches

Four are gone. The five `Routes` stay, since the tests that cover every route are made from them.

### Leads

- After two undeletes and the loss of all its tables of LFS objects, `repair` with no copy fails on one table. The repository still clones whole.
- A parent that a fork pins is collected by every sweep. Each routine collection of a fork with LFS objects marks its mirrored parent twice.
- The collection at a quiet does not give way to a running `gc`, as the hourly one does.
- After an outage of 4.7 s, with writes of 2 s, a merge ended unknown in 2 of 19 rounds, and in none before 2e8a4e67.
- Eight forged marks could hide a real copy after a move. The search for format 9's rows stops at 65,536 in silence.
- An owner that is suspended and deleted between two passes of a mirror is probably never suspended at the target.
