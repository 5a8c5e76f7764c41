# The final check of format 9

2027-01-10. This is an independent check, by a model that wrote none of the code. It found no loss, no leak and no wrong answer. Some runs failed a rule of availability, and [three promises fell short](#found).

The last change of code is 120305cd. It differs from 5a56d854 in how one error is wrapped, and came when most runs had ended. Each row names its build.

## The recorders

All ran with Git 2.56, at the lowest priority, on a machine that CI and other work loaded to between 15 and 440. So they say little about availability. Each ran for 120 s, or 170 to 200 s with an upgrade. Only 110502 was run twice.

| recorder | build | seed | result |
|---|---|---|---|
| The first | 120305cd | 110601 | **Starved, and too little to judge:** 2,406 of 6,124 pushes were granted. It failed `group-commit`, at 64 a second, and broke no other rule. |
| The second | 120305cd | 110611 | Held. |
| The first | 5a56d854 | 110501 | **Broke,** and judged nothing: the recorder's wait of 1 s for the output of a local `git` ran out. 110504 took its place. |
| The same | 5a56d854 | 110504 | Held, with 26,754 pushes granted. |
| The first, with 8 servers and a window of 12 s | 5a56d854 | 110502 | **Failed** `idle`, on 1 server of 8. It granted 19,199. |
| The same, with a longer wait for idleness and no erasure | 5a56d854 | 110502 | Held. It was run to learn more, and does not replace the failure. |
| The first, with 18 servers | 5a56d854 | 110503 | Held, with 20,234 granted. |
| The second | 5a56d854 | 110511 | Held. |
| The second, with 20 servers, two of them `--remote`, a window of 10 s and segments of 128 KiB | 5a56d854 | 110512 | Held. |
| The second, upgraded halfway from f9f247db | 5a56d854 | 110513 | **Failed** `key-answer`, in 19 of 584, and `owner-hook`, in 2 of 7,339. |
| The first | 8be3aa51 | 110401 | **Failed** `bystander`, in 2 of 9,354, and `ends`, in 3 of 42,442. |
| The first, with 19 servers | 11b09eb6 | 110402 | **Failed** `group-commit`, at 84 pushes a second, and `ends`, in 1. It was starved: its store stalled for 70 s, planned pauses included. |
| The second | 8be3aa51 | 110411 | **Failed** `owner-hook`, in 10 of 7,154, by the check's own mistake. Its Python client also lacked a library, so some of that load broke. |
| The second, with those 20 servers | 8be3aa51 | 110412 | Held. |
| The second, upgraded halfway | 11b09eb6 | 110413 | **Failed** `key-answer`, in 45 of 719, `owner-hook`, in 2 of 10,344, and `refused-is-final`, in 1 of 1,422. |

- **`owner-hook` in the upgrades** missed only events of the first seconds after the hook was made. The changelog says that old servers can miss 30 s. For 110513 the check made the load wait that long, but not the setup, whose first pushes were the two.
- **`refused-is-final` in 110413:** the recorder sent one push twice. One copy was acknowledged, and the other was told that storage was unreachable. The guarantees allow that, and [the last check](credits-and-layers-recorded.md#the-last-sessions-two-changes) excused it. This one had not yet restored that excuse. No later run needed it.
- **`bystander` in 110401:** two pushes by real Git got 503, whose text Git does not show. In those seconds the same servers refused 51 and 81 other pushes as too busy, which the rule allows.
- **`ends`:** the evidence that was read, three of the four, is a `gc` that still reported progress after 90 s. That is [a known bug](../bugs/open/slow-gc.md).
- **110411** wanted events of the names that the check's own late undeletes had made. With that mended, the same record holds.

## Found

- **During a rolling upgrade, a repeat of a waiting landing does not get exactly the first answer.** A new server's 202 has the field `source`, and an old one's has not. All 64 cases differ only in that. The position is the same, and each key applied once.
- **A server held 2 MB of an idle repository for over 60 s,** in 110502, with `--idle-after 8s`. The others emptied within 54 s. Three sweeps ended during that minute, which may have kept the files in use, but that was not shown. In the second run all had emptied after 43 s.
- **In an outage, a cold clone took 19 s to fail,** where each request is promised 15 s. That was `storage-hang` on 120305cd, at a load of about 200. On 5a56d854 it took 9 s, as it did in six more runs each of 120305cd and f9f247db, at a lower load. Starvation may explain it, and so may two waits of 9 s in a row. The cause was not found.

## The scripts

| scripts | build | result |
|---|---|---|
| The 241 of fixed faults | 120305cd | 218 had ended when this was written, and 217 held. `storage-hang` **showed.** |
| The 31 of known bugs | 120305cd | 30 held, and `git-loses-its-position` showed. |
| The 241 | 5a56d854 | 240 held, and `unlisted-refs-silently-skipped` broke. |
| The 31 | 5a56d854 and 8be3aa51 | 30 held each time. `git-loses-its-position` showed, and is [open](../bugs/open/git-loses-its-position.md). |
| The 241 | 8be3aa51 | 235 held, 2 showed and 4 broke, at a load of 140 to 400. All but `unlisted-refs-silently-skipped` held on 5a56d854. |

- **`unlisted-refs-silently-skipped`** gives `git push --mirror` 150 s to delete 10,000 refs. Git 2.56 was computing in `send-pack` when it was looked at, and timed out against f9f247db too. With Git 2.39 and a quiet machine it held on 5a56d854.
- **`slow-clones` showed** on 8be3aa51: 24 clones took 9.6 s, and one took 4.3 s. In three runs each, in turn, the slowest took 4.7, 6.0 and 4.4 s, and on f9f247db 7.6, 4.7 and 4.6 s.
- **`relayed-push-void` showed** there, and its control failed too. Starved, it held an upload for 21 s, and the server gave the store up as silent.
- Of the other three that broke, two lacked a Python library, and held once they had it. The load of `full-clone-reads-before-it-sends` passed its 400 s.

## Buckets of formats 4 to 8

These are the project's own tests: the stored buckets and copies of each format, the old entries' verdicts, and the rolling upgrade under load from f9f247db.

| build | result |
|---|---|
| 120305cd | All 33 passed. |
| 5a56d854 | 31 passed, and one that only writes test data was skipped. `TestLoadedClusterRollsToAHigherFormatLevel` and `TestLastReleaseReadsAllThatIsWrittenAtLevel8` **failed,** since the old program was deleted from Go's shared build cache while they ran. With a cache of their own, both passed. |

## The promises

The rewrite of the guarantees since bd5a275d dropped no promise. The sentence on lifecycle rules is now on the page on deploying. Four statements said more than holds, and have been mended:

- *Whole* did not list a suspension among the things that cut off an answer.
- "No guarantee rests on a clock" passed over revoking a subject, which goes by `iat`.
- *Access* did not say that a waiting landing outlasts its token by 12 hours.
- The damage of a rollback had been narrowed from any change to a push.

[The list](../../lab/promises.md) now has offboarding, the audit trail, traces and more of the merge queue, matched to tests mostly by name. It also notes three promises that have narrowed. Among more than 16 replicas, only a busy server builds its own copy. A zone may read a block twice if a peer is slow. And a read that overtakes a stalled peer is outside the bound of 3,340 a second.

## Not checked

- Neither recorder uses the merge queue, reverts, offboarding, the audit trail, traces, SHA-256 or a sparse checkout.
- At most 20 servers ran, on one machine. Nothing shows how often those above 16 took the new paths of a large fleet, or how often a read was hedged.
- The first recorder left a few rules unexercised in each run, such as `readyz` and `no-storage`. 110402 left ten.
- This check did not run the long drills, which are CI's, and did not review the session's changed tests. No bug was planted to try the adapted scripts.

## The adaptations

The last check's copies were lost, so [its adaptations](credits-and-layers-recorded.md#the-adaptations) were made again from its description, with these differences:

- `restored-in-mid-push` and `restore-at-every-write` are **looser** than their originals, as they were then. One of the latter's 7 schedules needed that on 5a56d854.
- In an upgrade, the second recorder waits 31 s before its load, and excuses a failed undelete after one window, as the changelog does.
- Its `mirror-keeps` covers only the inward mirror. With a window of 10 s, no deletion is young enough for `undelete-late`.
- The first recorder prints, and does not judge, whether the forks' ancestors were erased. All were.
- `client-follow` was left as it is, and held.
