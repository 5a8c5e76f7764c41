# The fixes since 4cf4473d, and their independent checks

2027-01-09. The second session of the round for correctness. It was to end the losses, holes, wrong answers and hangs, and did not.

## What was done

- **The backup** proves that a log continues its own, and each pass reports what the source has lost. A cache keeps the only copy of a lost file.
- **A push with no position** that could be late gets a redirect, which only a client that still waits follows. The first recorder passes again, unchanged.
- **Format 8** has the rules for aliases of protected refs, for pruned refs, and for the backup's proof.
- **The mirror** records what `--push` has copied, and finishes no move whose bans are unknown.
- **Large repositories:** at 6.2 GB, cold and with a fifteenth of that as cache, [every clone, fetch, merge and `gc` ended](../measurements/small-cache.md). A clone with no graph began after 137 s, and `gc` [reads more than in proportion](../bugs/open/gc-outgrows-its-loan.md).
- **The three API clients** pass one list of cases, and 30 ways to begin or end a repository have their events checked.
- **One entry that bundled the wider promises** became eight, each with its test. Two are holes, and two are wrong answers.

Overload and the starved log are not fixed. Narrower scans cut the failed clones from 27 of 40 to 6, and the failed pushes only from 8 of 20 to 7.
More patience for the committer gave more unknown outcomes, and was dropped. Nothing was built for [given-up calls with no position](../bugs/fixed/unread-request.md).

## The checks

Three checks of 4cf4473d made 16 finds. Five checks of the new fixes made 16, of which eleven were regressions. None lost an acknowledged push under faults, in 557,000 on 18 or 19 servers.
The machine was often overloaded, and several checks were cut short.

Of the 226 promises, on 4cf4473d, 99 held in records, 94 held in spot checks, 3 were broken, and one machine cannot judge one. These 29 were not exercised:
`saved-when-acked`, `one-repacker`, `small-upload`, `cold-answer`, `go-get`, `webhook-secret`, `lfs-apart`, `bounded-bucket`, `public-keys`, `limit-strangers`, `overload`, `slow-clients`, `mirror-lag`,
`client-routes`, `client-refusal`, `client-redirect`, `client-pages`, `client-webhook`, `client-tokens`, `client-text`, `copy-metrics`, `replace-once`, `compatible`, `known-stores`, `deploy-files`, `console`, `console-cookie`, `dev` and `examples`.

That check made ten records, and six did not pass:

| record | why |
|---|---|
| first recorder, unchanged | Pushes with no position were refused. Since mended. |
| two on 18 and 19 servers | `bystander`: 1 of 103,240 and 6 of 63,653 pushes through healthy servers ended unknown. **Not traced;** three more runs did not repeat it. |
| one on 18 servers | `idle`: one server kept a pack of 78 MB for a minute. **Not traced.** |
| one on 18 servers | No `gc` finished, so it gave no verdict. |
| second recorder | [Two copies of a deletion](../bugs/fixed/twin-deletions-refuse-each-other.md). Since fixed. |

**No independent check has seen** 242dbf80, bb246a5e, 0d114b56, 34ff74aa, 56bfcff9, 720d83f2, 8fa3c772, b37db8df, 247d8d8c or any later commit.
The cache's keeping of lost files, the revocations on disk, a parent's check of its forks' LFS objects and the guards against panics were only read.

Leads that nobody followed:

- Twelve stalled API bodies of 15 MB now hold disk, and got the same subject's push of 30 MiB refused on a cache of 256 MiB. Seen once.
- On a throttled store, the first range of a cold LFS object took over 60 s, since the whole object is now hashed. [Since measured](../bugs/fixed/range-of-a-damaged-lfs-object.md).
- A committer whose link to the store is slow keeps others' pushes at 4 to 10 s.
- A sweep writes fingerprints before it deletes, so a store that refuses that write would fail `gc` and purges. [Since followed](../bugs/open/full-store-cannot-be-freed.md).
- Of 3,720 random landings, 70 conflicted where Git did not.

The first recorder and `kedge dev` drop `AWS_EC2_METADATA_DISABLED`, so some servers ran without it. By the code, a server of a local store asks no metadata service. `kedge dev` now sets it.

## The last runs

| run | build | result |
|---|---|---|
| The 241 scripts of earlier finds | f9a089c7, da077c74 | 240 held, and one lacked `kedge-lab`. Then all 241 held. That of the full clone has also passed on older builds, and its bug is open. |
| First recorder, unchanged, seeds 9301 and 9302 | f9a089c7, da077c74 | Both passed. |
| Second recorder, unchanged, seed 9303 | da077c74 | Passed. |
| CI | 7be9d498 | Passed, in 27 minutes on a busy machine. |
| CI | 247d8d8c | **Failed,** since a built program had been deleted from Go's cache, and was stopped. |
| CI | da077c74 | **Failed** in two packages, by two older races in the tests: [the door's](../bugs/fixed/door-test-held-no-request.md) and [the committer's](../bugs/fixed/test-replaces-a-bucket-in-use.md). All else passed, in 24 minutes. |

Only those tests and the journal have changed since. Both packages then passed, with and without the race detector. **There was no time for a whole run on the last commit.**
The work was not reverted to 7be9d498, which has both races too, and would release format 8 with regressions that have since been fixed.

## What the round has cost

`kedge-lab bench --servers 3 --duration 20s`, which is the small scale, ran in turn on an idle machine of 32 cores. Each build used its own generator. Nothing failed.

| | the loop's median, ms | its p99, ms | servers' cores | heap, MiB |
|---|---|---|---|---|
| 392d35b | 105.1, 106.1, 106.1 | 209, 215, 209 | 0.70, 0.74, 0.70 | 192, 262, 424 |
| da077c74 | 107.2, 107.2, 107.2 | 207, 136, 153 | 0.80, 0.73, 0.75 | 455, 435, 446 |

## Tests that changed

- **Put back after a second reader found them looser:** `TestCopyNeverGetsWorse`, `TestEachRepositoryIsWholeByItself` and `TestNoRefIsTakenForAFullerName`.
  The forced pass in another work folder is back too, and fails: it is [a regression](../bugs/fixed/push-mirror-has-no-record.md).
- **Tightened in part:** the cost of a fork, the resting server and the folds. **Still looser:** [the quiet log](../bugs/fixed/handover-mends-a-record-late.md).
- **The stored buckets** of formats 4 and 7 [no longer meet the default window](../bugs/fixed/old-bucket-outlived-its-window.md).
- **Looser:** `pruneDespiteLosses` also accepts lost empty keys. The model of purges skips one kind of history that old formats began, and has two expected failures there. Both have since been made strict.
- A first draft of the test of what `gc` reads compared two sizes, and failed. Only its cap was kept.
- **Not seen to fail:** the fleet as processes, the 30 events, the real command against a 307, the rescue of a fork under a reused name, and the tests of format 7's bucket. Four of upkeep's loans have no test of their own.
- `costs-that-stay` and `waits-that-were-not-traced` still have no expected failure.

## Next

1. Overload and the log's reads: a committer that shows progress is not left, and quick retries for the log's reads alone.
1. What `gc` reads at 6 GB, counted by step, with plenty of free disk.
1. Checks of the commits above, and the 29 promises.
1. The open losses, holes and wrong answers for which nothing has been built.
