# The recorders on credits, appendices and layers

2027-01-10. This is an independent check, by a model that wrote none of the code. It found no loss, no leak and no wrong answer, and no script that had held now shows its fault. It found [three gaps in the manual and the commands](#found), and [four tests that had been made looser](#the-projects-changed-tests).

## The runs

All ran with Git 2.56 on four shared cores, mostly beside CI, at a load of 30 to 290. The exceptions had any spare core: 99420, and the first minute of 99421. So they say little about availability. None saw 944fecf6, the last change to credits. Each seed was run once, for 120 s, or 170 s with an upgrade.

| recorder | build | seed | result |
|---|---|---|---|
| The first | 36f2d613 | 99420 | Held, with 30,253 pushes granted. |
| The same | 889642a2 | 99440 | **Failed** `group-commit`, at 69 pushes a second, and no `gc` of the monorepo finished. No promise of safety broke. |
| The same | 889642a2 | 99450 | Held. |
| The first, with a window of 10 s and segments of 128 KiB | 36f2d613, 889642a2 | 99421, 99441 | Both held. |
| The second | 81a3fe30 | 99402 | **Failed** `owner-hook`, in 8 of 5,660, by the check's own mistake. |
| The same | 889642a2 | 99432 | Held. |
| The second, with that window, those segments and two servers with `--remote` | 70d2b304, 889642a2 | 99413, 99443 | Both held. |
| The second, with purges, lives, racing refs, landings, segments, and a fault every 1.5 s | 70d2b304, 889642a2 | 99414, 99434 | Both held. |
| The second, with that window, those segments and `--remote` | 688eaf68 | 99463 | **Failed** `client-follow`, in 1 of 3. Its follower began late. |
| The second, upgraded halfway from f9f247db | 70d2b304 | 99415 | **Failed** `undelete-late`, in 1 of 19. |
| The same | 889642a2 | 99435 | **Failed** `client-follow`, in 1 of 3, by the check's own mistake. |
| The same | 889642a2 | 99455 | Held. |

- **99440 was starved.** The load was over 200, and two other recorders shared its cores. Its store stalled for 4.3 s and 3.7 s with no fault planned. In its first 9 s no push was refused as too busy. The same build passed the rule at a load of 90 to 140, in 99441 and 99450.
- **99402** wanted events of names that no hook covers, which the check's own late undeletes had made. With that mended, the same record holds.
- **99415** lost a deleted repository within four windows. An old server had swept 67 s after the deletion, with a window of 40 s. The record does not name what it erased, so that was staged by itself: of two repositories that a new server deleted at level 8, the one that an old server collected was gone after three windows, and the other came back.
- **99435** got 410 for a follower's cursor, 12 s after the audit had shortened the window to 1 s. It had delivered all 1,260 events.
- **99463**'s follower named no cursor, and got its first answer after 17 s, when three events had left the window of 10 s. It delivered the other 2,250 in order. The rule should give it a cursor, or begin the load after its first answer.

| scripts | build | result |
|---|---|---|
| The 241 of fixed faults | 81a3fe30 | 238 held. `replayed-call-stops-pushes` and `restore-at-every-write` had not yet been adapted, and the adaptation of `restored-bucket` was wrong. As below, all three held on 36f2d613. |
| The same | 688eaf68 | 239 held. Two broke while they loaded their data, with eight at once and two recorders on the four cores. In `bundles-of-many-refs` a push of 200,000 refs lost its answer; run again, it held. The load of `full-clone-reads-before-it-sends` passed its 400 s, and was not run again. That whole script had taken 307 s on 81a3fe30. |
| The 31 of known bugs | 81a3fe30 | 22 held, and 6 showed. In three more no server became ready. Those had the same ports, in the range that CI's tests use, and held on 36f2d613 once CI had ended. |
| The same | 889642a2 | 25 held, and the same 6 showed. |

The six that show are `git-loses-its-position`, `access-log-has-no-client`, `console-link-asks-for-the-token-again`, `private-hook-is-accepted`, `scaled-down-cluster-stays-red` and `wrong-region-waits-for-ever`.

Neither recorder sends a sparse checkout or uses SHA-256. Nothing shows that their loads were fast enough for a record to get an appendix, or for a credit to run short, and their trees are too small for layers. No bug was planted to try the adapted scripts.

## Found

- **An old server erases a deleted repository after one window,** even if a new server deleted it. The seven hold only once the last old server has stopped. The changelog should say so.
- **`kedge hook add` does not say that servers are unheard,** though the API's answer does. Its hook can then miss 30 s of events.
- **`kedge bucket copy --follow` and `kedge mirror --follow` can exit with 1 if they start in an outage,** with a clear error. So they need a supervisor.

## The last session's two changes

[They](segments-and-the-loop-recorded.md) had not been checked. Their code is lost, so this judges their description.

- **99205: sound.** An answer speaks only of its own request, and the rule let an API call's copy get 503 already. Here a copy's `ng` is excused only if it says "unreachable", and another copy was acknowledged or unanswered. No run needed the excuse.
- **99207: sound, but too wide.** The API promises only that unheard servers learn of a hook within 30 s. But to wait whenever one is unheard would hide a healthy fleet that does not confirm. Here that fails `owner-hook`, except in an upgrade.

## The adaptations

| scripts | change |
|---|---|
| Both `run-all` | They reuse a ring of ports. The known bugs' library kills only `jobs -p`. |
| delete-then-push, old-delete, restored-fork-swept, late-change-after-settings-changed | `?since=any` on each deletion, and on the held PATCH. The first requires its push to succeed. |
| The nine that [serve a copy](format-9-checked.md#changes-to-the-scripts-and-recorders) | `kedge bucket promote` just before the server starts on it. |
| mistyped-purge-succeeds-after-a-move, purge-never-ends-after-an-old-undelete | They raise the level to 9, and not 6. |
| restored-bucket, restored-fork-swept, restored-parent-lfs | After the rollback a listing must fail. Then `kedge bucket resume BUCKET REPO`, a wait for a listing, and the old checks. The first then repeats each push that failed, with force, since one may have applied. The last requires its upload to succeed. |
| purge-reaches-unrelated-forks, restored-fork-swept, secret-stays-in-fork, repeated-purge-drops-its-warning | They wait seven windows for an erasure. The last requires `~/deletions` to be empty. |
| restart-costs-a-sweep | A window of 1 s. |
| mirror-push-skips-credential-helper | `--adopt`. |
| page-taken-for-a-write | It picks a PUT under `data/` that has `x-amz-meta-write` and no `If-Match`. |
| relayed-push-revives, lfs-push-after-deletion, lfs-upload-revives | One more case each, or one for each server, that deletes with `?free_name`. |
| restored-in-mid-push | **Looser,** as the guarantees are: the export may fail if `verify` fails and names a removed file. A new case removes the pack of a push of 1 MB under its held swap. It must not be acknowledged without the pack, the repository must be held, and the export must work. |
| restore-at-every-write | **Looser** in the same way, only if the push is small or its server is killed. It reaches 7 schedules, where on f9f247db it reaches 12. |
| replayed-call-stops-pushes | Calls are inside TLS, so it records whole connections while ten names are deleted, replays those, and pushes to all ten. |

The first recorder:

- Its lives come back to a name after seven windows too, and `forkOutlives` collects again then.
- After the whole audit, the servers start cold with `--retain 1s --shorten-retain-from`. The forks' deleted ancestors are collected three times, 6 s apart, and must have no deletion left. The servers start cold again, and the audit's kept checks are repeated.

The second:

- It raises the level to 9, and promotes each copy. It first exports the copy that was killed, which must be exactly one state.
- When the outward mirror loses its folder, it repeats a pass with `--adopt` until one succeeds.
- It has the two changes above. A failed undelete is excused only after seven windows, and it collects after one window and after seven.
- `undelete-late`: after the audit it undeletes every other deletion that is left and under 6.5 windows old, by position, as `late/N`, and reads it back. Those names are due no webhook. Since 99415, it passes over a deletion that an old server outlived by a window.
- It then stops its followers, shortens the window as the first does, and collects. Each deleted name must be erased, and on a cold server each living one must read back and pass `verify`.
- `mirror-keeps`: each value that a mirrored branch showed at level 9 must still be fetched then.
- An audit that breaks gives status 2.

## The project's changed tests

The check read the diffs of the tests that their authors listed, and of every test whose name has gone, from b05a00f6 to 688eaf68. Of `lab/fleet`'s changes it read only a part.

| test | commit | verdict |
|---|---|---|
| `TestWindowKeepsASlowLogBusyAndItsWaitsShort` | 470ac775 | **Was looser:** its replacement allowed waits of 4 s in place of 1 s, and did not check the recovery. They took 2.7 s. 70d2b304 mended the credit, and restored both checks. Its author then found that the removal had also hidden a regression with many repositories, which this check had missed. 944fecf6 mended that and brought the test back, but was reverted, so [the bug is open](../bugs/fixed/many-repositories-get-no-refusal.md). |
| `TestPreviewOfAPacksEndLeavesTheRestInTheBucket` | 701f3f9d | **Was removed** with its file, though it passed. 6c5fa2fc put it back. |
| `TestStepsOfUpkeepReadEachPackAFewTimesOnASmallCache`, and the other tests of loans | a96b4270 | **Still looser,** as the product is. Their caches had a fifteenth of the repository and a loan, and now have most of it. 7d8c87ce put the six removed cases back, three as expected failures. |
| The drills `restored-in-mid-push` and `restored-bucket` | a90d7d0e | **Looser,** to what the guarantees say. They put back only what the restore removed and `verify` names. But that may be an acknowledged push's pack, which only `TestPushThatMeetsAStopLeavesNoLostPack` now forbids. And they pause the servers for `bucket resume`, so no drill resumes a cluster beside running ones. |
| `TestRecordIsWrittenOnceAndLinkedOnceThoughItsCommitterFails` | 2c4a09cf | Split, and the halves ask less. The whole failed 297 of 300 runs on db8f76c6: after a lost reply, the next committer links the record again. The design allows that, and the push applies once. The test was a minute old. |
| `TestDamageToASnapshotPackWhileItIsSentChangesNoAnswer`, and the two of its temporary file | e7c47ee5 | Narrower, with the mechanism. Reads now fail in mid-answer, and bytes are damaged only between answers. |
| `TestStaleTokenGivesWayToAGoodOne` | 58a6c306 | As strict with Git 2.39. With 2.56 one case does not check the login. |
| The rest of the window's tests, and `TestRefusedPushMakesTheWatchdogPatient` | 470ac775, 70d2b304 | As strict, for what credits promise. The last is now two halves. A stalled store no longer bounds pushes, by design. Six expected failures now assert. |
| `TestForkOnASlowStoreEndsInTime`, `TestServerWithoutPeersCommitsInTimeWhereOthersDo`, `TestFullCache` | e9d1d827, 31e59ad3, a96b4270 | Stricter. |
| Torture's refusal of a push that outlasted the window | 81c85aab | As strict: the push must be that old, and may not apply. |
| `TestPackThatTheStoreDropsHoldsTheRepository`, `TestNewcomerCommitsForItselfOnceACrowdHasGone`, `TestManyOwnersKeepBoundedBytesOfHugeBodies`, `TestSeedsRepeat`, `TestSparseJobIsBoundByPurgesAndItsToken`, and the oracle of `kedge clone` | | As strict. |
| The two of reading ahead, `TestMergesAreNoLargerThanTheDiskCanWalk`, and `TestTrailerCoversWhatWasHashedWhileItWasSent` | 701f3f9d, a96b4270, 7258ed3f | Removed with what they tested. |
