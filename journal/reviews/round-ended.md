# The end of the round for correctness

2027-01-09. The fourth session. CI refused [the third](third-session-checked.md) for a test that failed by chance, so the two land together. The format is still 8.

**72 bugs are open:** 13 losses, 4 holes, 14 wrong answers, 2 hangs or crashes, and 39 others. The round did not end them, and nothing was run at the customer's size.

## What was done

- **An unknown outcome ends after 12 s again.** The third session had made that 45 s, and reworded the promise. This reopens [two](../bugs/open/no-peers-on-a-slow-store.md) [bugs](../bugs/fixed/slow-store-makes-rivals.md) on slow stores.
- **Losses that are fixed:** `gc` deleted live LFS objects after an undeleted repository had lost a pin, or its backup lacked one. [A sweep undid a repair](../bugs/fixed/sweep-undoes-a-repair.md). A mirror deleted refs after [a change of cookie](../bugs/fixed/mirror-misses-another-cookie.md), [with a token in `.netrc`](../bugs/fixed/netrc-token-ends-the-look-for-hidden-refs.md), or [after its source's recovery](../bugs/fixed/mirror-follows-a-recovered-source.md). Narrower cases of the sweep, the cookie and the recovery stay open.
- **Hangs and wrong answers that are fixed:** [one unanswered swap](../bugs/fixed/unanswered-swap-hangs.md) stopped the backup, forks or limits. [A repeated squash](../bugs/fixed/repeat-doubles-a-plain-file.md) doubled lines. [A refused LFS upload](../bugs/fixed/refused-lfs-upload-counts-as-sent.md) counted as sent. Repairing a copy ended its backups. A revocation did not count servers that were out of reach.
- **`bystander` is not fixed.** [One cause](../bugs/fixed/replica-waits-for-a-stuck-owner.md) was found, and its fix made overloads worse.

Independent checks made 32 finds: 16 on 9bc05f7a, 15 on the new fixes, and one in the final check. Nine of the 15 were caused or reopened by those fixes. None lost an acknowledged push from the log.
On 9bc05f7a, 100 of the 226 promises held in records and 52 in spot checks, 5 were broken, and 69 were not checked again.

## Tests that fail by chance

2,389 tests were repeated, 678,000 times in all, some with random pauses in the store. About 2,500 more runs were made in `lab`. Those and CI showed ten tests that can fail by chance. Seven are mended. Two more are in the table below.

- **Not mended:** `TestConformance/standin` once found probe keys left, under the race detector, at a low priority and a load of over 200. The probe's 2 s for cleaning up had probably run out.
- **Looser:** `TestFullCache` now allows upkeep's documented loan, and `TestScansOfAThrottledPrefixEnd` takes its share over six rounds. `raceCommits` excuses an unknown outcome after 12 s, and no longer a refusal. Two tests went with the wait of 45 s. A second reader saw each.
- **Thin margins, never seen to fail:** the simulation's `TestFleet`, `TestFoldsResumeAfterAnOlderIndexIsPutBack`, `TestCallEndsThoughOnlyItsKeyIsOut` and `TestForkCostDoesNotGrowWithTheParent`. The simulation has fixed seeds, but only 17 of 25 schedules replayed exactly.
- `waits-that-were-not-traced` has no expected failure, since no trigger is known. Where an open bug has several cases, its test may show only one.

## The final check

It was made by checkers that wrote none of the code. One more fix followed ccd516e0, for the cache's tails, LFS statuses and repeated landings. So a part was repeated on d37305e8, which has the round's last code. No check has tried to break that last fix.

| run | build | result |
|---|---|---|
| First recorder, seeds 9501 to 9503 | ccd516e0 | All passed. |
| Second recorder, seed 9504, and 9505 with mixed builds | ccd516e0 | Both passed. |
| Second recorder, seed 9506 | ccd516e0 | **Failed:** [1 of 141 purges left a pack in the copy](../bugs/fixed/purged-pack-stays-in-the-copy.md). |
| The 241 scripts of earlier finds | ccd516e0 | All held. |
| This session's 32 scripts | ccd516e0 | 26 held. Five showed: three of those hold on d37305e8, and two are open. One broke, since the repeat that it expects to succeed now conflicts. |
| 20 drills, seed 9507 | ccd516e0 | All passed. `torture run` and `torture failover` were not run. |
| Buckets of 5935a5c, 21e623d and 392d35b, and their copies | ccd516e0 | The first three runs stopped at the script's own mistake, a request for level 9. The next three passed. |
| First recorder, seeds 9511 to 9513 | d37305e8 | All passed. |
| Second recorder, seeds 9515 and 9516 | d37305e8 | Both passed. In the first, a mirror once exited with 1, which was not traced. |
| Second recorder, seed 9514 | d37305e8 | **Failed:** 1 of 384 checks found [a purged pack in the bucket itself](../bugs/fixed/purged-pack-stays-in-the-copy.md). Its copier also exited once with 1. |
| The 241 scripts | d37305e8 | 212 held, six of them only after a mistake of the checker's was mended. 29 were not reached in time. |
| Smaller buckets of the three old builds | d37305e8 | All passed. |
| CI, on a loaded machine | e1fde820 | **Failed** in two tests: [the console's sign-out](../bugs/fixed/live-page-cancels-a-sign-out.md), and [a mirror's false hold](../bugs/fixed/mirror-confuses-expiry-and-recovery.md). Both pass now. |
| CI, beside those checks | d37305e8 | **Failed** in two steps. `TestCall` met the 2 s limit of a TLS handshake, under the race detector. On Ceph, a push's answer was cut off and the cleanup then failed. Neither is mended. The second is not traced, and passed when run again on a quiet machine. |
| CI, with little beside it, 1,468 s | d37305e8 | **Failed** in one test: `TestConformance/given` found a probe's key left on Ceph, as above. No time was left to mend it. So no whole run of CI has passed on this code. |

The third session's 44 scripts were not kept, so only their tests ran again.

## What the round cost

`kedge-lab bench --servers 3 --duration 20s`, on 32 idle cores, with the two builds in turn. No request failed or was wrong. This is a small load.

| | 392d35b | 7c2f9040 |
|---|---|---|
| the loop's median, ms | 109.3, 114.9, 113.8 | 109.3, 118.4, 114.9 |
| its 99th percentile, ms | 195, 155, 152 | 145, 247, 222 |
| heap, MiB | 216, 288, 442 | 451, 548, 480 |
| requests to the store a second | 314, 315, 315 | 308, 310, 309 |

On 9bc05f7a the medians were 105.1, 106.1 and 122.0 ms, against 107.2, 105.1 and 148.8. The host was busy for the last pair.
`mirror --push` [lags by 18 to 26 s](../measurements/mirror-lag.md), where it took 0.24.
In one overload of 18 servers on two cores, the limit of 12 s left 121 outcomes unknown, against 4 on 61fd4104. That was not repeated.

## Leads that nobody followed

- `bucket copy` failed through a proxy of 4 to 10 Mbit/s, on 9bc05f7a too. The proxy's buffers may be the cause.
- Requests for eight keys that were always throttled had not ended after 95 s. An undelete took 18 s to be refused while writes were held.
- An empty key set by URL keeps the old keys, and a key that is only for encryption verifies tokens.
- By reading: after a lost manifest, a rescue may adopt a refused restore's table. After a recovery, `--push` may keep holding a rollback that was undone.

## The open bugs

They are worst first. "Impossible" is each entry's own argument. "No time" means that a fix is named, or may exist, and was not built.

| class | bug | why it is open |
|---|---|---|
| lost data | [unread-request](../bugs/fixed/unread-request.md) | impossible (a guard for pushes to `/~` was tried and failed) |
| lost data | [late-landings](../bugs/fixed/late-landings.md) | impossible (a limit of 1 s was tried and failed) |
| lost data | [prune-through-the-active-view](../bugs/fixed/prune-through-the-active-view.md) | impossible (a guard for fetches with no token was rejected unbuilt) |
| lost data | [own-connections-behind-a-pool](../bugs/fixed/own-connections-behind-a-pool.md) | tried and failed (impossible while the flag exists) |
| lost data | [mirror-deletes-what-its-host-hides](../bugs/fixed/mirror-deletes-what-its-host-hides.md) | impossible (no time for saved cookies, or certificates that are not PEM) |
| lost data | [mirror-confuses-expiry-and-recovery](../bugs/fixed/mirror-confuses-expiry-and-recovery.md) | no time (two rules failed; the named fix needs a new format) |
| lost data | [upload-aborted-as-it-completes](../bugs/fixed/upload-aborted-as-it-completes.md) | no time (impossible for lifecycle rules; the fix for clocks would leak parts) |
| lost data | [write-that-lands-twice](../bugs/fixed/write-that-lands-twice.md) | impossible |
| lost data | [address-moves-to-a-copy](../bugs/fixed/address-moves-to-a-copy.md) | impossible (a vote failed; the busy peer's fix is not the default) |
| lost data | [store-changes-and-changes-back](../bugs/fixed/store-changes-and-changes-back.md) | tried and failed (impossible for a copy; the proof for each file is unbuilt) |
| lost data | [rollbacks-to-and-fro](../bugs/fixed/rollbacks-to-and-fro.md) | impossible |
| lost data | [rollback-meets-a-deletion](../bugs/fixed/rollback-meets-a-deletion.md) | impossible |
| lost data | [deletion-outlasts-a-repair](../bugs/fixed/deletion-outlasts-a-repair.md) | no time (impossible within format 8; needs a new kind of entry) |
| security | [lfs-push-outlives-repository](../bugs/fixed/lfs-push-outlives-repository.md) | no time (impossible for a shared token) |
| security | [revocation-lost-with-bucket](../bugs/fixed/revocation-lost-with-bucket.md) | impossible |
| security | [change-outruns-a-revocation](../bugs/fixed/change-outruns-a-revocation.md) | no time (impossible for a held swap; purges and `gc` are not awaited) |
| security | [purged-pack-stays-in-the-copy](../bugs/fixed/purged-pack-stays-in-the-copy.md) | no time |
| wrong answer | [git-push-refused-as-a-copy](../bugs/fixed/git-push-refused-as-a-copy.md) | tried and failed (impossible with no store or no label) |
| wrong answer | [deepen-cuts-other-refs](../bugs/fixed/deepen-cuts-other-refs.md) | impossible (two other answers were tried and failed) |
| wrong answer | [late-merge-from-a-fork](../bugs/fixed/late-merge-from-a-fork.md) | impossible |
| wrong answer | [submodule-without-suffix](../bugs/fixed/submodule-without-suffix.md) | impossible |
| wrong answer | [mirror-push-of-a-new-ref-lands](../bugs/fixed/mirror-push-of-a-new-ref-lands.md) | impossible (a decoy was tried and failed) |
| wrong answer | [fork-of-a-forgotten-name-unlisted](../bugs/fixed/fork-of-a-forgotten-name-unlisted.md) | impossible |
| wrong answer | [push-mirror-has-no-record](../bugs/fixed/push-mirror-has-no-record.md) | tried and failed |
| wrong answer | [uncounted-lfs-key-hides-a-loss](../bugs/fixed/uncounted-lfs-key-hides-a-loss.md) | tried and failed |
| wrong answer | [lost-index-is-not-listed](../bugs/fixed/lost-index-is-not-listed.md) | tried and failed (nothing was built for reads or a new copy) |
| wrong answer | [pass-misses-the-copys-loss](../bugs/fixed/pass-misses-the-copys-loss.md) | no time |
| wrong answer | [union-misjudges-a-repeat](../bugs/fixed/union-misjudges-a-repeat.md) | no time (the false conflict's fix was tried and failed) |
| wrong answer | [key-forgets-some-refusals](../bugs/fixed/key-forgets-some-refusals.md) | impossible (final refusals by default were tried and failed) |
| wrong answer | [draining-server-not-counted](../bugs/fixed/draining-server-not-counted.md) | no time |
| wrong answer | [copy-applies-after-a-503](../bugs/fixed/copy-applies-after-a-503.md) | impossible (504 in its place was tried and not kept) |
| crash or hang | [waits-that-were-not-traced](../bugs/open/waits-that-were-not-traced.md) | no time (some were staged again, but no cause is known) |
| crash or hang | [memory-is-not-bounded-in-sum](../bugs/open/memory-is-not-bounded-in-sum.md) | tried and failed |
| broken promise | [full-clone-without-a-graph](../bugs/open/full-clone-without-a-graph.md) | no time (translating layers on a small cache was tried and failed) |
| broken promise | [gc-outgrows-its-loan](../bugs/open/gc-outgrows-its-loan.md) | no time |
| broken promise | [overload-slows-the-committer](../bugs/open/overload-slows-the-committer.md) | tried and failed (the stall's fix is unproved without separate machines) |
| broken promise | [replica-waits-for-a-stuck-owner](../bugs/fixed/replica-waits-for-a-stuck-owner.md) | tried and failed |
| broken promise | [large-fleet-without-peers](../bugs/open/large-fleet-without-peers.md) | no time (blocks are paced; nothing was built for records) |
| broken promise | [no-peers-on-a-slow-store](../bugs/open/no-peers-on-a-slow-store.md) | tried and failed |
| broken promise | [slow-store-makes-rivals](../bugs/fixed/slow-store-makes-rivals.md) | tried and failed |
| broken promise | [slow-store-refuses-racing-commits](../bugs/open/slow-store-refuses-racing-commits.md) | no time (a longer stay with the stacker was tried and failed) |
| broken promise | [client-without-a-position-is-doubted](../bugs/open/client-without-a-position-is-doubted.md) | impossible |
| broken promise | [landing-outlives-its-lifetime](../bugs/fixed/landing-outlives-its-lifetime.md) | impossible (no time for the 60 s after two pauses) |
| broken promise | [slow-sweep](../bugs/open/slow-sweep.md) | no time (small repositories are fixed; nothing was built for larger ones) |
| broken promise | [slow-gc](../bugs/open/slow-gc.md) | no time (only a second server that duplicates the work could bound it) |
| broken promise | [brief-write-outage-refuses-pushes](../bugs/fixed/brief-write-outage-refuses-pushes.md) | no time |
| broken promise | [overload-slows-the-failover](../bugs/fixed/overload-slows-the-failover.md) | no time (less patience was tried and failed) |
| broken promise | [backlog-after-an-outage](../bugs/open/backlog-after-an-outage.md) | tried and failed (some backlog is always too large) |
| broken promise | [repeated-purge-suspects-more](../bugs/fixed/repeated-purge-suspects-more.md) | no time (needs a new format) |
| broken promise | [gc-returns-with-garbage](../bugs/open/gc-returns-with-garbage.md) | impossible |
| broken promise | [stopped-reader-holds-a-drain](../bugs/open/stopped-reader-holds-a-drain.md) | impossible (a shorter credit was tried and failed) |
| broken promise | [answer-that-cannot-be-marked](../bugs/open/answer-that-cannot-be-marked.md) | impossible (reading ahead was tried and failed) |
| broken promise | [old-client-cannot-delete-a-busy-repo](../bugs/fixed/old-client-cannot-delete-a-busy-repo.md) | impossible (argued only: the request equals one whose caller chose the position) |
| broken promise | [stale-netrc-hides-a-token](../bugs/open/stale-netrc-hides-a-token.md) | tried and failed |
| broken promise | [redirect-behind-proxy](../bugs/fixed/redirect-behind-proxy.md) | impossible |
| test | [fleet-test-fails-now-and-then](../bugs/open/fleet-test-fails-now-and-then.md) | tried and failed |
| broken promise | [many-tenants-together](../bugs/open/many-tenants-together.md) | no time |
| broken promise | [redirect-hides-the-path](../bugs/open/redirect-hides-the-path.md) | tried and failed |
| broken promise | [full-store-cannot-be-freed](../bugs/open/full-store-cannot-be-freed.md) | no time |
| broken promise | [full-store-queues-forks](../bugs/fixed/full-store-queues-forks.md) | no time |
| broken promise | [forbidden-lfs-upload-stops-a-mirror](../bugs/fixed/forbidden-lfs-upload-stops-a-mirror.md) | no time |
| broken promise | [cache-lacks-a-packs-tail](../bugs/fixed/cache-lacks-a-packs-tail.md) | no time |
| broken promise | [costs-that-stay](../bugs/open/costs-that-stay.md) | no time |
| broken promise | [undelete-forgets-shallow-bases](../bugs/fixed/undelete-forgets-shallow-bases.md) | no time (needs a new format) |
| broken promise | [fast-clock-refuses-a-good-token](../bugs/fixed/fast-clock-refuses-a-good-token.md) | impossible (shown for two clocks; asking peers is not discussed) |
| broken promise | [revoked-answer-is-finished](../bugs/fixed/revoked-answer-is-finished.md) | tried and failed (impossible for clones; cutting only downloads was not tried) |
| broken promise | [large-versions-find-no-disk](../bugs/open/large-versions-find-no-disk.md) | no time (one attempt failed; two named fixes are unbuilt) |
| broken promise | [cheap-copies-sent-again](../bugs/open/cheap-copies-sent-again.md) | tried and failed |
| broken promise | [mirror-passes-protections](../bugs/fixed/mirror-passes-protections.md) | tried and failed (two promises conflict) |
| broken promise | [push-mirror-leaves-the-default-branch](../bugs/fixed/push-mirror-leaves-the-default-branch.md) | no time (impossible through Git's protocol; hosts' own APIs could) |
| broken promise | [check-passes-a-store-that-forgets](../bugs/fixed/check-passes-a-store-that-forgets.md) | impossible |
| broken promise | [v0-cannot-delete-an-idle-branch](../bugs/fixed/v0-cannot-delete-an-idle-branch.md) | impossible |
