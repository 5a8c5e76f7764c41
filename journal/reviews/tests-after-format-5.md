# The tests that changed with format 5 were checked for strictness

2027-01-08. An independent check read every change since 5935a5c to a test, to `lab/` and to `docs/promises.md`. Most only follow a renamed type or option.
34 tests have lost their names. No drill's limit, timing or seed has changed, nor any rule of the fault check, and every planted bug is still there.

## Weaker

| what | verdict |
|---|---|
| The test of a label under a view with an odd character had no replacement. | Restored, with real Git, in `TestCopyOfAPushThroughAViewIsToldFromARival`. It passes. |
| Nothing rolled the bucket back during a fork, and then asked what LFS objects the fork sees. | Restored in `TestForkThatOutlastsARollbackOfTheBucketIsWholeAndSeesNothingLater`. It passes. |
| `TestFleet` did not bill the counter of ticks. | It is billed as for the default window, 6.5 requests a second. The ceilings hold. |
| The push with `useHttpPath` did not check its effect. | It does. That such a push cannot be redirected is a trade, which `stock-git` states. |
| No test lost an LFS object of format 4 that had no note. | The old case fails: [verify-misses-format-4-lfs](../bugs/fixed/verify-misses-format-4-lfs.md). |
| `maintain`'s tests wait 30 s beyond the window, where they waited 2 s. | Ticks make `collected` later, and its row did not mark that shortfall. It does now. The tests that nothing goes early keep their times. |
| `fork-restored` is still broken, in a case that needs no stale copy. | [A newly found loss](../bugs/fixed/release-overtakes-restored-fork.md), with a test of its own. |
| `TestMergedSegmentsHoldExactlyTheReceipts` has no keys with format 4's dates. | Left. `wal` has those across checkpoints, but not across merged segments. |
| Faults in `maintain` and `replica` do not reach the counter, and a schedule's story leaves it out. | Left. The simulation's faults reach it. |

## As strict

- Root's giving files away, the LFS tally and notes, `--trust-store-clock`, the dates of swaps, the console's stream and a landing's limit of 1,000 LFS objects went with their mechanisms.
  The replacements assert what those were for. So the attack `two-accounts` now holds only one of its two connections open.
- The tests of mixed builds gave way to that of the format level.
- A refusal that crosses a copy no longer waits for it. Both must now agree with the ref, at three delays where there was one.
- Views' expectations follow their new meaning. The fault check and `lab/abuse` add a star to keep their workloads.
- The lab's unlisted pushes no longer pass for Git's, so they are judged as before. No drill has a Git push that has lost its position; `lab/e2e` has.
- Three schedules in four tick once a second. Four planted bugs of retention and collection were run again, and are caught.
- `--drain-grace=0s` in the rigs is the old default.

## The committer as a state machine

Its tests were read before it was merged. Those of safety, the Spin models and the planted bugs are as strict. Two limits are looser.
The index may have 256 KiB for 64, which is a trade. A push that follows another at once may wait for a read as well as its write.
The tests below pass on it, and those in `propose` fail if it trusts a first read-back, ignores the nonce, or does not check a record's bytes.

## Fixed bugs whose only tests knew a mechanism

Of the fixed losses and wrong answers in committing, pushes, forks and holds, 15 had only such tests. Each now has one that only sends requests or entries, stops servers and changes the bucket by hand.
Each was seen to fail with its bug planted again. `TestNamedTestsExist` keeps the entries true; 15 named a test that had gone.

| entry | what was planted |
|---|---|
| acknowledged-by-a-bystander | `Vouch` does not check the holds. |
| restored-fork-swept | No check of the holds; and, apart, an earlier check is trusted. |
| copy-vouches-for-swept | A sweep spares only a copy's keys that are in use. |
| damage-hides-a-release | Copies count if the ancestor's log cannot be read. |
| renewed-copy-vouches-for-swept | A copy is stored then, and vouches for what has been swept. |
| namesakes-hold-hides-a-copy | A logged hold of the name hides the copies. |
| sweep-misses-a-fork-of-a-fork | A copy that has vanished causes no second listing. |
| fork-across-a-restore | The fork's entry needs no replaced file. |
| undelete-cut-off | The fork is logged, and then copied. |
| delete-then-push | A birth forgets the deleted repositories. |
| kept-record-and-two-restores | An unknown write of a record counts at first sight. |
| push-drops-a-good-record, verify-skips-kept-record | The committer, or `verify`, does not check the record's file. |
| shared-label-hides-a-refusal | Refusals are not remembered. That is wider than the bug, whose code has gone. |
| view-loses-its-label | The seal is dropped under such a view. Its code has gone too. |

Carrying them over found two losses. An undelete [still needed its parent's table](../bugs/fixed/undelete-cut-off.md), which is fixed. So can [a fork's successor](../bugs/fixed/successor-needs-unheld-table.md), which is open.
The bugs of `repair`, `verify`, sweeps and repacks were not carried over.
