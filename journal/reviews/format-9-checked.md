# The rules of format 9, under an independent check

2027-01-09. The check was made by a model that wrote none of the code. It found no loss and no wrong answer. It had no verdict on availability, and did not see the last changes to the commit path. So its recorders were [run again](#the-recorders-again), and held.

## The runs

All ran on e0efa3d1, with Git 2.56, side by side on 11 shared cores. The machine's load was 100 to 400, on 32 cores. So none has seen cf5c6f48, which removes the read-backs, or 7f8f5f8c.

| run | seed | result |
|---|---|---|
| First recorder, 120 s | 88401 | **Failed** `group-commit` (62 pushes a second) and `brief-outage` (2 of 908, both LFS uploads that had already waited over 4 s when the outage began). It also found too little to judge: no `gc` of the monorepo finished, and too few fetches. No promise of safety broke. |
| The same, with a window of 10 s | 88402 | **Failed** `ends`: four `gc`s had not returned after 90 s, three of them of small repositories. Others on the same server took up to 85 s. Again no `gc` of the monorepo finished. No promise of safety broke. |
| Second recorder, 120 s | 88403 | Held. |
| The same, with a window of 10 s | 88404 | Held, with ten checks of an undelete after five windows. |
| The same, with purges, lives, racing refs and landings, and a fault every 1.5 s | 88405, 88406 | Both held. |
| The same, upgraded halfway from f9f247db | 88407 | Held. But the level rose only as the load ended, so it had no purge, and no load at level 9. |
| The same, 90 s | 7103 | Held. An author had used this seed; see below. |
| The same, killing only the outward mirror, with no `--adopt` | 88411 | **Failed** `mirror-resume` and `mirror-equal`, as the new rule for a lost work folder requires. With `--adopt` it held. |
| The 31 scripts of known bugs | | 21 hold, with all those of losses, holes and wrong answers. The ten that show are open faults of the main job, of operating, and SHA-256. |
| The 241 scripts of fixed faults, up to 18 at once | | 237 hold. The other four are below. |

`purge-gone`, which used to break in one run of six, broke in none of the five runs with purges.
The load is the likely cause of the first recorder's failures. Its `ends` may also have met the collection that hung on its slot, which 041ca903 mends. Neither was traced.

| script that did not hold | cause |
|---|---|
| full-clone-reads-before-it-sends | The check had not built `kedge-lab`. With it, the script held. |
| relayed-push-void | The load. Its other pushes took 13 s, so the pack's write was held until the server gave up, for its control too. When they took 6 s it held, on this build and on f9f247db. |
| unlisted-refs-silently-skipped | The load. Git passed the script's 150 s. Run again, it held in 56 s, and on f9f247db in 57 s; Git's own `send-pack` used at least 43 s of processor in each. |
| restored-in-mid-push | It had already been rewritten for cf5c6f48, and shows on every earlier build. The original held on e0efa3d1, and the new one holds on 7f8f5f8c. |

**"The server on the copy shows refs that the source never had"** is no fault. A copy can catch a waiting landing whose checks have passed, and a server on the promoted copy lands it.
The note did not come again with seed 7103, since a seed does not fix the load. It did with 88406 and 88407. In both, the copy was exactly one state of the log before a server started, and the server added three of that state's ready landings.

## The recorders again

An author ran the check's recorders, unchanged and once each, on a73b1fcc. That has cf5c6f48 and every later change to the product. They had all 32 cores, beside each other and the end of a run of CI.

| run, 120 s | seed | result |
|---|---|---|
| First recorder | 99101 | Held, with `brief-outage`. |
| The same, with a window of 10 s | 99102 | Held. |
| Second recorder | 99103 | Held. |
| The same, with purges, lives, racing refs and landings, and a fault every 1.5 s | 99105 | Held. |

## Changes to the scripts and recorders

These were made by the authors of the rules, and read by the check.

| script | change | reason |
|---|---|---|
| delete-then-push, old-delete, restored-fork-swept, late-change-after-settings-changed | `since=any` | A deletion or a publication must name what it has seen. |
| damaged-key-spoils-the-backup, damaged-limits-spoil-the-backup, fork-carries-damage-into-the-backup, lost-key-ends-webhooks-in-the-backup, mistyped-purge-succeeds-after-a-move, older-copy-overwrites-the-backup, positions-go-back-on-a-copy, rehearsal-posts-to-real-webhooks, undelete-on-a-copy-hides-its-past | `kedge bucket promote` | A copy takes no server until then. |
| restored-bucket, restored-fork-swept, restored-parent-lfs | They require the hold, resume, and then check as before. | A noticed rollback stops the service. |
| purge-reaches-unrelated-forks, restart-costs-a-sweep, restored-fork-swept, secret-stays-in-fork | They wait seven windows, or have a shorter one. | A deleted repository lasts that long. |
| mirror-push-skips-credential-helper | `--adopt` | It begins with no record, against a host that lags. |
| page-taken-for-a-write | It picks a file's write by its tag. | Such a write now has a condition. |
| restored-in-mid-push, restore-at-every-write | **Looser.** After a rollback in the middle of a push, they accept an unreadable log if `verify` finds it, unless the push has its own pack and its server lives. | The design now trusts a confirmed write. The original restored-in-mid-push shows on 7f8f5f8c. [Another check](rules-trust.md) then made them stricter: `verify` must name the removed file, the hold must exist, and no push may be acknowledged without its pack. |
| Both recorders | They collect after seven windows too, and the audit erases the deleted repositories. | Few runs last seven windows. |
| Second recorder | It raises the level to 9, promotes each copy, and wants an undelete to succeed for seven windows. | The same rules. |

The check made these.

| script | change | reason |
|---|---|---|
| repeated-purge-drops-its-warning | It waits seven windows, and requires the erasure. | Its wait no longer erased the old name, so it would have held without staging its case. |
| relayed-push-revives, lfs-push-after-deletion, lfs-upload-revives | Each also tries a deletion with `free_name`. | A writer is now refused at any other deleted name, which could hide a late write that goes unnoticed. |
| delete-then-push | It requires its push to succeed. | A refusal would stage nothing. |
| The known bugs' library | At its end it kills only its living jobs. | It also killed the ids of dead ones, which others may have by then. |
| Second recorder | One pass with `--adopt` after the outward mirror loses its folder. | The new rule. Seed 88411 shows the need. |
| Second recorder | It verifies each name before the audit erases it. | That erasure could have removed damage from a name that is alive again. |
| Second recorder | It exports the copy before a server starts on it, and requires exactly one state. | That closes a known hole in `copy-whole`. |
| Second recorder | New rules `undelete-late` and `mirror-keeps`. | Nothing judged those promises. |

## The project's tests

The check read the changed lines of the Go tests from f9f247db to a4c53aa5, and the names of those removed. It did not read later changes, among them the 48 tests that cf5c6f48 removed or renamed.

- **Mended:** the tests of the cache passed over any number of notes of the age counter, and `TestDamagedCache` no longer damaged one. Now only one is passed over, and it is damaged too.
- **Looser, by a wide reading of "a plain refusal is a refusal":** the clients now report a first attempt's 401 or 403 as a refusal even for a call with a key. Behind a proxy that repeats requests, the change may have been made. `TestRefusalOfACopyDoesNotDenyTheCommit` held that guard.
- **Narrower, with the behaviour:** `TestAStackAgreesWithGit` squashes only late commits. The attack `costly-landings` makes only dry runs. `TestSweepsDeleteTheStopsOfFormat8` no longer tries a repository with nothing to collect.
- **A new way to skip:** the tests that run f9f247db skip if the checkout lacks it, in CI too.
- **The simulation is as strict.** CI runs the 3,200 seeds that 32 cores ran, and a planted bug still has 1,500. A seed that does not repeat now fails. The everyday run has 128, where 32 cores had 256.
- **The seed that is run twelve times** gives four different stories. Four of the twelve runs reach the lost index that the test is for, though it does not require that. `-skips` did not reach a replay from the command line, and now does.
- **Property tests** try the same cases in every run of CI, so new cases come only from runs by hand.

## What the guarantees have gained since 392d35b

| promise | do the recorders judge it? |
|---|---|
| Git, the commands and the clients never pass a newer change. | For pushes, and for calls with `since`. Not for a client's call that was given up. |
| A call that destroys or publishes must name a position. | No. The first recorder answers a 428, but does not require it. |
| A deleted repository can be undeleted for seven windows. | Up to five, by `undelete-late`. |
| A commit lands on a branch only once. | For repeats with a key. Not without one, or after a revert. |
| A mirror destroys nothing. | By `mirror-keeps`. Not who may list the values, nor forgetting them. |
| Under a reused name, only its uploader sees an LFS object. | No. |
| No late write undoes a purge, in the bucket or its copy. | Yes, for Git's objects. Not the sweep within an hour. |
| A revoked token's answer is cut off, and `servers_unheard: 0` is proof. | No. They judge only that it reads and writes nothing later. |
| A token must be valid by both clocks. | No. |
| A noticed rollback holds the repository, or stops the cluster. | No. Scripts do. |
| A harmful lifecycle rule is refused. | No. |

## A run with no verdict

The recorder of a rolling upgrade, with seed 99107, reached its limit of 600 s beside the rehearsal of 678c9bac, at a load of 200. It gave no verdict, and the cause was not traced.
