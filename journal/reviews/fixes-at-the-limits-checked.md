# The fixes at the limits were checked

2027-01-10. Seven independent checks ran the real programs as separate processes, on one machine whose load was often over 100. So their times are weak evidence.
On a sound store, none lost an acknowledged push or saw a stale ref.

## Before the fixes, on 80e9dd3c

Three checks made nine finds each: in the core, the clients and the operator's tools. Two of the 27 are the same bug. Each has a file in `bugs/`, or is named in one.

| run | result |
|---|---|
| The first recorder, seed 9101 | Nothing broken. |
| The second, in an upgrade from 81d06a91, seed 9102 | It flagged `wait-lands` four times. It sends a second `success` with no position, which now gets 428. |
| The third, seeds 9103 and 9106 | **No verdict.** It links audit records by `request`, which they no longer have. The reports that were examined come from that, or from known bugs. |
| Queues, force-pushes and restores, in an upgrade and on 18 servers with skewed clocks | Nothing broken. |
| Three crowds of 21 to 24 servers, with their traffic flipped, cut and stalled | Nothing broken. TLS stopped each corruption, so a borrower's own checks were not reached. |
| A dropped write at each kind of key: 35 of 104 trials ran | Two of the bugs. |
| An upgrade from f9f247db, mixed for 669 s, with 65 faults and 1,950 pushes | `key-answer` broke in 69 of 801 checks. That [is open](../bugs/open/upgrade-changes-a-keys-answer.md). |
| An upgrade from 81d06a91, mixed for 671 s, with 76 faults and 2,237 pushes | Nothing broken, but for one `wait-lands` here and one above, both from that 428. |

The recorders must learn format 10 before the final check: the 428, audit records with no `request`, and exports with no `refs/waits/`.

## Of the fixes

Three checks of 30 minutes found 13 bugs, and the fixes had caused eleven, in whole or in part. These three changes were taken back:

| change | why |
|---|---|
| f95f2122, a search for landings from before a move | It refused honest landings in ordinary repositories. [The bug is open again.](../bugs/open/unrecorded-landing-with-its-own-people.md) |
| 98068696, a push waits for its rate | The waiting pushes [got others refused](../bugs/fixed/limited-push-is-never-retried.md). |
| c5a0bbd2, more room for versions of a large file | Found by CI. [A few kilobytes could store a gigabyte.](../bugs/open/large-versions-find-no-disk.md) |

A last check, of ten minutes on three cores, tried fbe79f28, 82a7832e, cb43ed43 and e6cbf0be. It found [one more bug](../bugs/fixed/server-that-fails-one-owner-stops-its-landings.md), which 82a7832e had caused.
It only read 8465b92c, 8a52987c and 548c8336, and reran their scripts. **These have had no check of their own:** 70a24a33, 0621d588, 57f8ada4, f76ec58c, and the order of an LFS refusal and an outage. Nor did any check see `/readyz` fail for a server that lags.

### Tests that were changed

The checks read the tests that those fixes had replaced. Most are as strict, or stricter. These are not:

| test | how it is weaker |
|---|---|
| `TestChangesAreRefusedOncePartOfTheStoreIsFull` | Its first form allowed 2 s for recovery, and one run in 20 took 2.15 s. It allows 5. |
| `TestEveryRouteEndsInTimeAndTrulyInEveryOutage` | It is skipped with `-short`, and so under the race detector. It exempts a throttled `verify`, a job that goes on to succeed, and a shared hook's wait. |
| `TestServersWithoutPeersKnowEveryOutcomeOnASlowStore` | It judges the middle of three races. As an expected failure, it counted any of 30. |
| The merge that rebuilds lost indexes, in `maintain` | It is now enforced, but with a cache of 90%, where it had 70%. |
| `TestTrailersLeaveRoomForBlocks` | It checks half of the tails, and only once the server has noted the loss. |

`TestForksThatAreMadeTogetherShareTheReadsOfTheirPin` has a tighter bound, on slower reads, and still catches a lack of sharing.
The last check found [the referee's new case](../bugs/fixed/referee-expects-a-hold-that-has-ended.md) justified. It also found that `needsPosition` in `api` could hide a first wrong answer, which is mended.

### Leads

- A lost `history` file with no copy stops `gc` and purges, even after the window, as it did before. The sweep's guard takes a listed key as sound, so a damaged repack does not keep what it replaced. [The first is fixed](../bugs/fixed/lost-history-stops-collection.md), and [the second](../bugs/fixed/upkeep-file-dropped-as-its-writer-dies.md) once a read or a listing shows the damage.
- A server that has stood aside may not return while writes and deletions take 1.6 s each.
- With a cache of 64 MiB, `gc` grew a repository of large files from 189 to 233 MiB, and a later one on a large cache did not shrink it. Where live files were deltas on garbage, it wrote one pack of 152 MiB. Three later tries on that cache, with files of 6 MiB whose live versions were deltas on garbage, did not show the growth: 158 MiB became 151, 128 became 93, and 103 became 93. The first ended in two packs, so a pack can still outgrow the cache.
- Under heavy faults, 44 of 138 changes of limits got 504. One request took 16.1 s, under six faults at once.
- If a server is killed every few seconds, a queue stays behind a change whose fork cannot be read.
- A server that is starved, but keeps up with the log, answers "too busy" and stays ready.

## What the fixes cost

Eight servers, 10,000 commits and 20,000 refs, for 20 s, on 32 quiet cores. The two builds took turns, and nothing failed.

| | the loop's p50, ms | p99 | storage requests a second | most heap, MiB |
|---|---|---|---|---|
| 81d06a91 | 98, 99, 95 | 156, 145, 140 | 908, 938, 911 | 1,968, 1,616, 2,404 |
| 62865675 | 96, 97, 98 | 143, 142, 158 | 961, 959, 953 | 2,541, 2,946, 2,374 |

A merge queue was given 50 changes a second for 30 s, beside an agent that cancels, three times for each build. 80e9dd3c and 01797833 both landed 1,484 of 1,500 in every run, with 1.04 runs of CI for each change. A change waited 21.3 s, and 51 s at p99.
