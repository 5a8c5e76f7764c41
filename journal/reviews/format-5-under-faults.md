# Format 5 and the new committer under faults

2027-01-08. An independent check of 0241c9c, with new seeds. **No run lost a push. Five failed on that build:** one by a new bug, two by slow sweeps, and two by
[the second checker's flaw](../../lab/torture.md). Up to five ran side by side on 21 cores, mostly 50 to 90% busy. The stores of the fault runs were in memory.

## Failures

- **With `--own-connections`, a draining server refused right pushes** (seed 52022). It closed the connection after each answer, so the POST lost its listing's position.
  It was refused as a possible late copy if its ref had left that value before. All 18 such refusals came within a second of a drain's start, and `linearizable` broke 8 times.
  Stock Git showed it too, in making a deleted branch again. On d9ed870, which redirects such a listing, that push succeeds.
- **[A sweep took over the 15 s allowed](../bugs/open/slow-sweep.md)** in `odd-requests`. Overload was a wrong guess, since a second seed failed on quiet cores.
  5935a5c failed too, but on an overloaded machine and with 235 repositories against 299. So it is not known whether sweeps have become slower.
- **The second checker left faults in a paused store,** in both of its runs with `--own-connections`. With seed 52002, two servers had no storage for 33 s more, and all 17 failures were theirs.
  They answered 0.3 s after the faults were cleared. With 52003, all writes of two servers were held, so they could not start, and exited after a minute.

## Runs

*Own* is `--own-connections`. *Slowest* is the longest request to a healthy server, in seconds. Drills have seed 52011, unless another is given.

| run | pushes acknowledged | faults | slowest | result |
|---|--:|--:|--:|---|
| the second checker, 150 s, seed 52001 | 38,109 | 39 | | passed |
| the same, own, seed 52002 | 42,153 | 41 | | **failed:** `any-server`, `brief-outage` |
| the same, own, seed 52003 | 38,688 | 36 | | **failed:** `no-crash` |
| mixed faults, seed 52021 | 33,187 | 88 | 5.5 | passed |
| the same, own, seed 52022 | 26,107 | 95 | 10.4 | **failed:** `linearizable` |
| the same on d9ed870, overloaded, with 8 drains | 19,235 | 95 | 8.3 | passed, with no such refusal |
| `failover`, seed 52031 | 17,813 | 5 | 0.4 | passed |
| `answers` | 13,675 | 76 | 5.7 | passed |
| `brief-outages` | 5,034 | 5 | 1.4 | passed |
| `damaged-spools` | 5,814 | 159 | 1.5 | passed |
| `derived-files` | 9,465 | 63 | 5.3 | passed |
| `false-answers` | 4,998 | 11 | 0.2 | passed |
| `floods` | 2,709 | 1 | 2.5 | passed |
| `given-up` | 5,746 | 12 | 3.5 | passed |
| `landings` | 3,915 | 82 | 2.7 | passed |
| `late-entries` | 5,881 | 13 | 1.7 | passed |
| `long-outages` | 5,136 | 5 | 3.6 | passed |
| `other-buckets` | 5,698 | 19 | 5.0 | passed |
| `restored-bucket` | 2,988 | 8 | 0.2 | passed |
| `restored-in-mid-push` | 380 | 17 | 0.1 | passed |
| `restored-index` | 9,362 | 44 | 5.2 | passed |
| `restored-parent` | 8,759 | 4 | 5.0 | passed |
| `skewed-clocks` | 6,629 | 9 | 4.8 | passed |
| `swept-blocks` | 6,319 | 7 | 4.4 | passed |
| `ways-back` | 5,620 | 8 | 3.3 | passed |
| `odd-requests` | 6,954 | 3 | 22.2 | **failed:** `no-starvation` |
| the same, seed 52012 | 7,238 | 3 | 20.2 | **failed:** `no-starvation` |
| the same on 5935a5c, overloaded | 5,003 | 3 | 15.9 | **failed:** `no-starvation` |

The last row used that commit's own `kedge-lab`. Under today's, its servers found no credentials and did not start.

## Known bugs, staged again

Of 157 scripts that each stage a known bug, 152 found the right behaviour. Two showed theirs, as expected: a changing template can be forked only 359 times, and no event names its agent.
A shallow clone by libgit2 1.9.7 works. Three scripts did not reach their fault:

| what it stages | why not | then |
|---|---|---|
| an export where Git uses reftable | It needs a newer Git. | It passes with Git 2.56. |
| an interrupted export beside other files | It holds a read of a record's file, which a small repository no longer needs. It passes on 5935a5c. | A copy with larger commits passes. See `TestFailedExportErasesOnlyItsOwn`. |
| a late change of settings or webhooks | It hangs a record's write, and the swap no longer waits for that. It passes on 5935a5c. | A copy that hangs the swap too passes. See `TestLateRequestIsNotPreparedAgainOverAChange`. |

Three more bugs came as Go tests. Their behaviour is in `TestUndeleteThatIsCutOffLosesNothing` (four of the original's eight cases),
`TestUploadThatTheDiskDamagesStoresNothing` (which damages the spool before the upload ends, not as it is sent on) and
`TestSweptBlobIsServedThoughTheDiskCannotHoldIt` (a small disk, since the budget for blobs is gone). All pass.
