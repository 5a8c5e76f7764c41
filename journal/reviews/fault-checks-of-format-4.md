# Every run of the fault check, up to the first build of format 5

## Results

[The independent check of this build](format-5-under-faults.md) lost no push. It passed mixed faults, `failover` and 18 of the 19 drills.
**`odd-requests` fails:** its sweep takes about 20 s, where 15 are allowed. The second checker passed once, and failed twice by the flaw that is described below.

The rest of this page is about format 4. **None found a push lost or an answer wrong. Some runs failed on availability, and stay failed.**
All were on one machine of 32 cores, which other work mostly kept at a load of 100 to 470; those of fb8b515, of 7971874 to 0a2f4b1, and of d8e1088, 878a1b6 and d0dd6be had less.
One change to the code follows d0dd6be: it [undoes part of a fix for forks](../bugs/fixed/namesakes-hold-hides-a-copy.md). [Testers who staged their faults](checked-by-testers.md) did find losses and wrong answers.

*The second checker* shares no code with the project, and holds a record of 300 s, about 300,000 requests and 90 faults, against [the promises](../../lab/promises.md).
It has a flaw: a fault that it gives to a paused store can stay there, and cut a server off for minutes while it counts as healthy.

| build | run | result |
|---|---|---|
| eaacba9 | seed 4111 | **Failed:** [a drain took over 45 s](../bugs/fixed/rig-outwaits-no-drain.md). No violation in 266,500 operations. |
| eaacba9 | seed 4112; the second checker, seed 4101 | Passed. |
| 19efcbf | seed 4211; all 14 drills, seed 4214 | Passed. |
| 19efcbf | `failover`, seeds 4212 and 4215 | **Failed** four times: [pushes took up to 1.9 s](../bugs/fixed/failover-over-a-second.md). |
| 19efcbf | `--servers 40`, seed 4213 | **Failed** twice: [slow forks](../bugs/fixed/slow-forks-under-overload.md). It passed once, at a lower load. |
| 19efcbf | the second checker, seeds 4201, 4202 and 4203 | **All failed:** a busy server refused an undelete; [two `gc` had not begun in 90 s](../bugs/fixed/gc-waits-without-bound.md); the checker's flaw. |
| 48cbcfa | seed 6111, with the drills `swept-blocks` and `restored-in-mid-push`; the second checker, seeds 4204, 6102 and 6103 | Passed. |
| 48cbcfa | the second checker, seed 6101 | **Failed,** by the checker's flaw. |
| fb8b515 | seed 7111; `--servers 40`, seed 7113, a short run; the second checker, seed 7102 | Passed. |
| fb8b515 | `failover`, seeds 7112 and 4215 | The first **failed,** with 91 pushes over 1 s. The second passed. |
| fb8b515 | the second checker, seeds 7101 and 7103 | **Both failed:** the checker's flaw; one `gc` had not begun in 90 s. |
| bf70ad1 | `failover`, seeds 4212, 4215 and 7112, by the author of [its fix](../bugs/fixed/failover-over-a-second.md) | Passed eight times. **Failed** once, with 4.3 s, probably because the store's disk stalled. |
| 9998b44 | seeds 9111 and 9112; the second checker, seed 9103 | Passed. |
| 9998b44 | the second checker, seeds 9101 and 9102 | **Both failed:** two `gc` in the queue; the checker's flaw. |
| between those and 7140e22 | the second checker, seed 9201, for 150 s | **Failed:** [an LFS request after a brief outage](../bugs/open/backlog-after-an-outage.md). It passed after that fix, but met no busy server. |
| 7140e22 | the second checker, seeds 9301, 9302 and 9303 | **Two failed:** [a starting server held its requests](../bugs/fixed/starting-server-holds-requests.md); [one `gc` of 370 MB](../bugs/open/slow-gc.md) was still in its last step after 90 s, 26 of them without storage or paused. The third passed. |
| 7971874 | `failover`, seed 9411; seed 9412 | Passed. The slowest request in `failover` took 489 ms. |
| 87568c5 | five drills, seed 9415, with the full load | Four passed. `odd-requests` **failed:** [two sweeps took 95 s or more](../bugs/open/slow-sweep.md). |
| 0a2f4b1 | the second checker, seed 9401; `--servers 40`, seed 9413; the two drills of restores, seed 9414 | Passed, the 40 servers with 14.9 s of the 15 allowed. |
| 0a2f4b1 | the second checker, seed 9402 | **Failed,** by the checker's flaw. |
| 37349c4 | seeds 11111 and 11112; `--servers 40`, seed 11113; the second checker, seeds 11102 and 11103 | Passed. |
| 37349c4 | the second checker, seed 11101 | **Failed,** by the checker's flaw. |
| 37349c4 | `failover`, seeds 11115, 11116 and 11117 | The second **failed,** with 3.5 s, [very likely because the store's disk stalled](../bugs/fixed/failover-over-a-second.md). The others passed. |
| 37349c4 | all 19 drills, seed 11114 | **Two failed:** `odd-requests`, by [slow sweeps](../bugs/open/slow-sweep.md); `given-up`, by [a fault of the check's own client](../bugs/fixed/lab-client-ignores-late-challenge.md). |
| between that and 0334195 | the second checker, seed 11201, for 200 s | **Failed:** `bystander`, probably by the checker's flaw. |
| the same | `odd-requests`, seed 9415, eight times, by the author of the fix to sweeps | **Failed** twice, once with that fix in its last form: 15.5 s. |
| the same | `failover`, 21 times at a load of over 100, by the author of [the check of connections](../bugs/fixed/store-changes-and-changes-back.md) | **Failed** in 8 of 11 runs with that fix, and in 5 of 10 without. |
| 0334195 | seed 11311; all 19 drills, seed 11314; the second checker, seeds 11301 and 11302 | Passed. |
| 7e5f970 | seed 11312 | No violation. |
| d8e1088 | `--servers 40`, seed 11413; `failover`, seed 11411; `odd-requests`, seed 11114; `derived-files` and `damaged-spools`, seed 11414; the second checker, seed 11401 | Passed. The slowest request in `failover` took 566 ms. |
| 5e7f5dc | seed 14111; `failover`, seed 14113; all 19 drills, seed 14112; the second checker, seeds 14101 and 14102 | Passed. |
| 5e7f5dc | `--servers 40`, seed 14114; the second checker, seed 14103 | **Both failed:** [a fork took 16.8 s](../bugs/fixed/fork-waits-for-the-primary.md); [a slow `gc`](../bugs/open/slow-gc.md). |
| 5e7f5dc, by [a tester](checked-by-testers.md) | all 19 drills, seed 14111; a heavy load, seed 14112; shorter runs of the second checker, seeds 14101 to 14103 | **Three failed:** `long-outages`, [very likely by a bug that is fixed](../bugs/fixed/old-answer-restarts-the-outage.md); `floods`, by slow forks; and seed 14103, in which a `git fetch --deepen` was told that the server was too busy. |
| b09f18e, at a load of up to 615 | seed 15110; 17 drills, seed 15111; `long-outages` and `floods`, seed 14111; `brief-outages`, seed 15211 | Passed. |
| the same | the second checker, seeds 15100 to 15102 | **All failed:** slow `gc`; three more, and a fork with no answer in 90 s; [a drain dropped 38 requests](../bugs/fixed/drain-drops-unread.md). |
| the same | `--servers 40`, seeds 15113 and 14114; `floods` and `brief-outages`, seed 15111; `failover`, seed 15112 | **All failed:** [forks took 16 to 39 s](../bugs/fixed/slow-forks-under-overload.md). In `brief-outages` 30 requests failed too, and in `failover` one push took 1.045 s, probably both by overload. |
| 878a1b6 | seed 16110; `--servers 40`, seed 16113; `failover`, seed 16112; all 19 drills, seed 16111; the second checker, seeds 16101 and 16102 | Passed. The slowest request in `failover` took 612 ms. |
| 878a1b6 | the second checker, seed 16100 | **Failed,** on a quiet machine: [one `gc` of 582 MB](../bugs/open/slow-gc.md) had not ended after 90 s of faults. |
| d0dd6be | seed 17110; `restored-parent`, `restored-index` and `ways-back`, seed 17111; the second checker, seed 17100 | Passed. |

### Before those fixes

Commit 53d9ed1 is the code that 8e42762 holds. An automated independent check made the 19 runs below on it, once each and with the same seeds.
**In 1,052,432 operations and 693 faults no rule was broken, and no run failed.** The slowest request to a healthy server took 7.3 s, and in `failover` 508 ms.
Three ran side by side on 14 cores of a shared machine, at a load of 45 to 187. So `--seed 7101` made only 71,772 operations; `$HEAVY` made 426,160.

The rest of this section is the same check of 0c7acc1, which lacks only that fix, and of c4b38e7 and 4633fd6 before it. Each of 19 runs was made once on each build,
with the same new seeds. **In 3,181,004 operations and 2,068 faults no rule was broken, and no run failed.** `restored-in-mid-push`, which Kedge
failed [at that time](../bugs/fixed/restored-in-mid-push.md), was not run.

    DIRECT="--direct-reads 1 --teams 16 --rate 600 --bulk 1 --assets 1"
    HEAVY="--repos torture/a --teams 128 --rate 8000 --bulk 0 --gap 4s"
    SPLITS="--teams 8 --rate 250 --gap 4s --only isolate,isolate-committer,mute,deafen-committer,split,isolate-all,stutter-committer,kill-committer,cut-off"
    CEPH="--teams 16 --rate 500 --gap 4s --only errors-for-losers,full-store,split,isolate-all,kill-committer,lost-replies,late-writes"

All used the stand-in store; `$CEPH` only imitates two of Ceph's faults. Runs that have only a name are drills, with `--seed 7105`. Up to three ran side by side, on a shared
machine of 32 cores. *Load* is its load average when the run began and ended.

| run | 0c7acc1: operations | faults | load | c4b38e7: operations | faults | load | 4633fd6: operations | faults | load | violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `--seed 7101` | 139,304 | 100 | 115 → 41 | 105,539 | 93 | 124 → 114 | 110,250 | 100 | 93 → 105 | none |
| `--seed 7102 $DIRECT` | 70,474 | 84 | 41 → 38 | 62,288 | 86 | 114 → 114 | 39,240 | 86 | 105 → 172 | none |
| `--seed 7103 $HEAVY` | 372,970 | 35 | 28 → 115 | 447,138 | 35 | 29 → 124 | 430,416 | 35 | 35 → 93 | none |
| `failover --seed 7104` | 35,610 | 5 | 38 → 15 | 35,628 | 5 | 114 → 55 | 35,664 | 5 | 172 → 155 | none |
| `--seed 7106 $SPLITS` | 30,907 | 34 | 15 → 47 | 30,890 | 34 | 55 → 90 | 29,915 | 33 | 155 → 226 | none |
| `--seed 7107 $CEPH` | 50,205 | 36 | 15 → 44 | 47,646 | 36 | 55 → 87 | 42,992 | 36 | 155 → 226 | none |
| `late-entries` | 32,975 | 13 | 195 → 134 | 33,759 | 13 | 105 → 122 | 27,557 | 11 | 106 → 128 | none |
| `restored-index` | 33,654 | 44 | 134 → 84 | 24,934 | 30 | 122 → 124 | 35,888 | 44 | 128 → 92 | none |
| `restored-bucket` | 11,430 | 6 | 84 → 53 | 9,599 | 6 | 124 → 97 | 10,320 | 6 | 92 → 77 | none |
| `restored-parent` | 33,414 | 4 | 53 → 41 | 28,794 | 4 | 97 → 130 | 32,047 | 4 | 77 → 116 | none |
| `skewed-clocks` | 43,224 | 9 | 41 → 39 | 43,291 | 9 | 130 → 77 | 34,880 | 9 | 116 → 166 | none |
| `damaged-spools` | 38,442 | 166 | 39 → 44 | 30,380 | 183 | 77 → 120 | 17,152 | 191 | 166 → 186 | none |
| `brief-outages` | 33,388 | 5 | 40 → 45 | 31,234 | 5 | 101 → 133 | 17,311 | 5 | 100 → 207 | none |
| `long-outages` | 37,583 | 5 | 95 → 40 | 33,150 | 5 | 112 → 101 | 34,960 | 5 | 93 → 100 | none |
| `answers` | 40,248 | 23 | 160 → 95 | 33,812 | 28 | 124 → 112 | 38,678 | 23 | 147 → 93 | none |
| `derived-files` | 27,676 | 32 | 183 → 160 | 29,527 | 33 | 96 → 124 | 22,271 | 35 | 104 → 147 | none |
| `swept-blocks` | 27,420 | 7 | 28 → 183 | 38,339 | 7 | 29 → 96 | 37,819 | 7 | 35 → 104 | none |
| `landings` | 1,414 | 76 | 28 → 195 | 1,710 | 67 | 29 → 105 | 1,809 | 67 | 35 → 106 | none |
| `floods` | 15,638 | 1 | 45 → 44 | 17,768 | 1 | 133 → 116 | 20,433 | 1 | 207 → 151 | none |
| **all** | **1,075,976** | **685** | | **1,085,426** | **680** | | **1,019,602** | **703** | | **none** |

With the builds in that order:

- In `failover`, the slowest request to another server took 381, 555 and 475 ms, of the 1 s that is allowed.
- Elsewhere the slowest request to a healthy server took 11.9, 13.0 and 13.2 s, of 15.
- `$HEAVY` decided over 1,000 pushes in 57, 82 and 78 of its seconds, and over 1,500 in 35, 49 and 57. Above those rates upkeep hurries, as the servers' logs say it did, and commit calls are shared.

**A pass is not proof.** 4633fd6 passed with three bugs that reviews of the code then found and reproduced. A server with no peers could wait for ever beside a committer that worked in short bursts
(fixed in 5f0d3ac). A stuck committer could be left too late (ab26e7d). And after a restart, a clone could fail if its pack was swept under it (fc233bd). Each now has a Go test, but no drill.
[The list of promises](../../lab/promises.md#not-covered-by-the-fault-check) says what else these runs leave out.

### Failures that stand

**Open: four runs [on Ceph](../measurements/ceph.md#the-fault-check-on-ceph) broke the rules of availability,** while it was degraded or slow. None broke another rule. In the latest, two forks took
15.5 and 18.1 s. Those runs were no part of this check, and were not repeated on 0c7acc1 or 53d9ed1.

**Changed, but not proven: a running `gc` could hold up a drain.** In `--seed 6113 $HEAVY` on 7896fea, a server had not stopped 45 s after SIGTERM. It left no stacks. Another slow drain was
waiting for a `gc`, whose checkpoint had to beat a busy committer. From 69fba41 a drain cancelled a `gc`, which broke `drain`. Now a `gc` [runs on](../bugs/fixed/drain-ends-jobs.md), and `--drain-timeout` bounds the wait.

**Changed, but not proven: a push's listing could wait over 15 s when storage went silent.** In `long-outages` on 7896fea two took 15.9 and 17.6 s. By the code, each lookup of a
[remembered commit](../../docs/git.md#agents-that-work-for-hours) waited to hear of the outage. Since 0b00ca6 the listing stops at the first error. The drill has passed since, but had also passed before.

**Not explained, and not seen since: a server whose cache was too small refused requests.** In `--seed 5102 $DIRECT` on c03480a, one with a limit of 1 MB refused two
fetches and a push. A ref table of 644 KB fitted neither its cache nor the memory that stands in for a disk. The cache has been rebuilt since.

**Seed 7919 failed on cfc9fb6, on a false alarm of `whole`.** The rule took a key's repeat of a right refusal for a new answer. It now
[excuses that](../decisions/fault-check.md#a-repeat-of-a-refusal) where the record proves the refusal right. That run's record cannot, so its failure stands.

### Earlier checks

No push was lost in these, but for `restored-in-mid-push`. [The journal](../decisions/fault-check.md) has their bugs and their verdicts on changed tests, and this page
as of 0c7acc1 has each run since cfc9fb6. They had no drills before 1d1f279, and so [missed a dozen faults](../decisions/drills.md), some of which lost data. The last with
more than 40 servers was of b70ee8a, which had [320](#the-run-with-320-servers).

In some, `git` waited a minute for its TCP keep-alive after its server's machine lost power, which counted against
`no-starvation`. No server can prevent that, so the test [was replaced](../../lab/torture.md#the-rules), with the same rule and limit. An
automated independent review accepted the change.

| commit | operations | violations, besides Git's keep-alive | since |
|---|---|---|---|
| 77f7c48 to 69fba41 | 4.2 million | On 7896fea, the slow drain and the two slow listings. | As above. |
| d32b238 | 0.5 million | None, but 1 of `brief-outage` when the drills were stopped for lack of time, which ended a `git push`. | |
| 33c298a, c03480a | 2.4 million | A busy repository's webhook fell ever further behind. The small cache, and `restored-in-mid-push`. | The first was [fixed](../decisions/fault-check.md#the-check-of-33c298a) in c03480a. |
| cfc9fb6, db87a6e | 3.6 million | Seed 7919, and `restored-in-mid-push`. It had runs with 40 servers, and with five on separate machines that lost power. | As above. |
| 1d1f279 | 0.4 million | `restored-in-mid-push` broke `available` 7 times, and the audit. A first run of seed 41 was [spoiled](../decisions/drills.md#what-they-found). | [Fixed](../bugs/fixed/restored-in-mid-push.md) since. |
| b70ee8a | 3.2 million | None. But 27 requests that were under way when storage went took 16 to 24 s, which no rule then covered. | [Fixed](../decisions/outages.md), and `prompt-refusal` now covers it. |
| 91051d6 | 3.1 million | With 21 and 320 servers, six reads without storage were refused after 16 s. Seed 31 failed with no violation, because the check did not heal an outage. | Fixed in 86877dd and b70ee8a. In those two runs, such reads now took 13 s at most. |
| 6fd603f | 3.1 million | None. In `failover`, the slowest push through another server took 537 ms. | |
| b406a28 | 2.9 million | With 320 servers, in partitions: two relayed reads hung for 15 s and were broken off, and a fork took 16 s. | Not seen on 6fd603f. Reads are no longer relayed. |
| 7a5ca0e | 3.0 million | A push without storage was refused only after 18 s. With 320 servers, 57 requests waited 15 to 23 s while peers were silent. | Gone in both later checks. |
| 74e873f | 4.4 million | With 320 servers: a token was accepted just after its revocation, a webhook was wrongly told of missed events, and three pushes were broken off. | Gone in all three later checks. |
| 403bff0 | 2.5 million | Copies kept asking for a pack that was gone, the feed did not say that its start had expired, and 45 pushes were broken off. | Fixed. |

### The run with 21 servers

The check of b70ee8a gave it the schedule of faults below, on seven virtual machines of 2 cores and three servers each, with one more for the
store and one for the recorder: `--seed 22 --duration 6m --teams 16 --rate 500 --bulk 1 --assets 1`. Each fault of
processes struck one machine's servers, and is counted once for each. 90% of the operations met a healthy server.

### The run with 320 servers

The check of b70ee8a ran them all on one machine, in 16 groups, with `--seed 22 --duration 6m --teams 32 --rate 1000 --bulk 0.2`.
About every 10 s a group was killed, paused or wiped, or the store hung or was killed. Faults are counted once for each
server. **It had no partitions between peers and no loss of power.** Earlier checks had both, as follows.

One machine ran `kedge store --tier standard`. Sixteen ran 20 servers each, with `--dev --webhook-private --retain 10s
--idle-after 5s`. The last ran `kedge repo gc` again and again, and two recorders: one through all the servers, and one
with more bulk through one server of each machine.

    kedge-lab torture record --url $ALL --token $T --seed 22 --name x --duration 6m --bulk 0.2 --hook HOST:7600 --out x.jsonl
    kedge-lab torture record --url $FEW --token $T --seed 23 --name y --duration 6m --repos bulk/a --teams 4 --rate 300 --out y.jsonl

| fault | at second |
|---|---|
| Peers split in two or three for 20 s; one way only, for 20 and 15 s | 32, 210; 100, 330 |
| 32 and 13 servers killed | 20, 182 |
| 48 and 60 servers paused for 20 s | 58, 182 |
| 16 and 32 servers killed and wiped; 16 wiped as they ran | 58, 218; 110 |
| Storage cut off for 80 servers for 20 s; for all, for 18 s | 130; 240 |
| Power lost by a machine of servers; by the store's; by all 17 | 85, 275; 160; 295 |

Then `kedge verify` passed, every server was wiped, and `audit` and `check` were run. 93% of the operations met a healthy
server, and so were held to the rules of availability.
