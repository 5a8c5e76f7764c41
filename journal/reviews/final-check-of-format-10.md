# The final check of format 10

2027-01-11. This is an independent check, by a model that wrote none of the code. It found no loss, leak or wrong answer that is not a [known issue](../../docs/known-issues.md). **Three of the nine recorded runs failed a rule,** and two scripts show. Some [promises are weaker](#the-promises) than in 81d06a91.

The commit checked is b790c8b0, with Git 2.56. Only documents changed while it ran.

## The runs

The recorders and the drills had one machine of 32 cores to themselves: up to six at once, each on 5 or 6 cores of its own, and the drills on 11. All else ran on 8 cores, which it overloaded. No recorder was run twice. Each upgrade is from 81d06a91, and raised the level to 10 amid the faults.

| run | seed | verdict |
|---|---|---|
| The first recorder, 120 s | 110711 | Held, with 22,366 pushes granted. |
| The same | 110712 | Held, with 24,104. |
| The same with an upgrade, 150 s | 110713 | Held, with 35,985. |
| The second recorder, 90 s | 110721 | Held. |
| The same | 110722 | **Failed** `refused-is-final`, in 2 of 547. |
| The same with an upgrade, 180 s | 110723 | Held. |
| The third recorder, 180 s | 110731 | **Failed** `landing-is-a-push` and `queue-none-lost`, by one event. |
| The same | 110732 | Held. |
| The same with an upgrade | 110733 | **Failed** `long-outage-bounded`, in 2 requests. It also excused four answers as known bugs of 81d06a91. |
| `random-objects`, 120 s | 110701 | Held. |
| The same, amid faults | 110702 | Held. |
| `sealed-repair` | its own | Held for all 14 harmed files. |
| `slow-readers`: plain, and with a drain, a wipe, damage, an outage and a pause | its own | All six held, with 30 reads each. |
| `TestLongDrills` | 1 | All seven passed. |

- **110722.** The recorder sent two pushes twice each. One copy was acknowledged. The other reached a server whose store was silent, and was told that storage was unreachable. Each push applied once. [The guarantees](../../docs/guarantees.md#what-an-answer-means) allow that, and the rule does not.
- **110731** is the check's mistake, going by its record. Two reverts of one landing waited. The first landed, and the second ended as `unchanged`, naming the first's commit. Git agrees that it changes nothing there, and the reverted files are gone. But the rule merges it onto the candidate's tip, where a later change had added another file with the same one line. Git took that for a rename, and reported a conflict. The rule was left as it is.
- **110733.** A fork took 19.8 s to fail and a push 16.4 s, where 15 are promised. Both were on a server that still ran 81d06a91. Its writes were held for 8 s, and then the store failed.

## The scripts

| scripts | result |
|---|---|
| The 77 of 81d06a91's bugs | 76 held. `git-loses-its-position` **showed,** and again on the quiet machine. It is [open](../bugs/open/git-loses-its-position.md). |
| The 272 of earlier faults | All held, `restore-at-every-write` by its excuse. |
| `restored-in-mid-push`, with no excuse | Held. |
| `restore-at-every-write`, with no excuse | **Showed** in 1 of 7 schedules, and again on the quiet machine. |

In that schedule the store is rolled back under a large push, and its server is killed before it has looked for the pack. The log then names a missing file. That push was not acknowledged, and `verify` finds it. It is [a limit of the design](../decisions/looking-after-the-swap.md), so the excuse cannot go.

`follow-misses-a-drop-at-once` holds, but no longer stages its case: the change for a 33rd queue now waits, and is not dropped.

## Buckets of formats 4 to 9

- Of 75 of the project's tests of stored buckets, copies, old releases and upgrades, 74 passed. They cover all twelve stored buckets and copies, and a rolling upgrade under load from formats 8 and 9. One is skipped as [an expected failure](../bugs/open/upgrade-changes-a-keys-answer.md), beside format 8: `TestServersOfTwoReleasesGiveAKeyOneAnswer`.
- 81d06a91 wrote a bucket with pushes, a force-push, forks, LFS, SHA-256, landings by three strategies, a waiting landing and three deletions. This build served the same refs, objects and LFS objects from empty caches, and verified them: at level 9, at level 10, and after `gc`. Repeated landings changed nothing, an undelete worked at each level, the old wait landed, and the old copy went on.

## The promises

The manual and the help were compared with the list of what 81d06a91 promised. The five guarantees are unchanged. These were weaker or narrower, and the changelog and the known issues did not say so. All but the last were **mended in be7f21e7,** by saying so:

- A waiting landing can end as `landed` beneath another "whatever its own checks say", where a failed check dropped it. A restore of its target can drop it.
- A sender's second withdrawal sends its changes to the back of the queue, for up to an hour. A candidate that has passed can be given up.
- On another branch, an earlier commit of a squash can be refused.
- With no record of landings, an amended or picked version can be taken for landed.
- The targets at full size rose from 145 ms, 240 ms and $3.30 to 180 ms, 400 ms and $5, and a missed row was gone.
- Format 10 has a larger heap, and waits for one more write in a first push or a fork. Only the page on performance says so.

These are weaker, and were admitted:

| 81d06a91 | now |
|---|---|
| "No known bug loses data, leaks it or gives a wrong answer." | That holds for acknowledged pushes and stale refs. Seven open bugs do one of the three. |
| In an outage each request ends within 15 s. | The guarantees still say so, but a clone can take over a minute, and a stalled disk hangs reads. |
| At full size no request failed, and 300 servers with no peers failed none. | On crowded hosts 25 failed, and those servers failed 80% of pushes. |
| A reader's sparse clone leaves out other folders' trees. | It has them all: 42 MB more for a million files. |
| The feed has every push. Exports, imports, mirrors and restores have every ref. | Not a repeated push that moves no ref, nor `refs/queue` and `refs/waits`. Two sentences that still said "every" or "exactly" were mended too. |
| An audit record names its request. | It does not. |
| A suspension drops every waiting landing, and a purge covers every fork. | It spares those of an administrator of `*`, and another token's purge spares a suspended owner's forks. |
| A revoked subject's new tokens work after 2 s. | After 5 minutes. A silent server keeps any revocation unconfirmed. |
| A merge can be reverted, and 250 commits rebased. | Either can be refused: if the log no longer shows the parent, or comparing takes a second. |

## The recorders' changes

Another model adapted them to format 10, and this check read the differences. No rule of the first changed. The second gained a rule, and lost its excuse for an undelete in an upgrade. The third gained rules, and is **looser** in these ways:

- It follows three changes of the manual: a record has no `request`, an export lacks the servers' refs, and a revert of nothing may wait if each 202 says `unchanged`. The last passes too if no 202 was heard.
- A tenant's audit record whose event was not heard is printed, and does not fail the run. No run had one.
- In an upgrade, which is new, it excuses four known bugs of 81d06a91, and that release's exports. Three of the bugs are excused only if an old server answered, and the revert of nothing at any time below level 10.

## Not checked

- At most nine servers ran in a recorder, on one machine, so nothing here tries keepers or a large fleet.
- The first recorder never exercised `slow-clone`. It exercised `slow-upload` in one run, and `readyz` in two.
- No bug was planted to try the recorders. The script that needs Ceph, and two that measure only speed, were not run.
