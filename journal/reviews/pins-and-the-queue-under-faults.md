# Pins, upkeep's queue and the new commit path under faults

2027-01-08. An independent check of four builds, the last being bf4c51a2, with new seeds. **No run lost a push or broke a rule of safety.** Up to eleven ran side by side,
often beside CI, so none had a quiet machine, and a failure of speed proves little. The stores were in memory.

## Failures

- **[A sweep still takes over the 15 s allowed](../bugs/open/slow-sweep.md)** in `odd-requests`: 16.1 and 21.3 s on 403d8e1b. The seed was repeated once, on four times the cores,
  to tell overload from a fault. Its last three sweeps took 11.0, 12.9 and 18.0 s, with 351 repositories at the end. On bf4c51a2 another seed passed, with 13.1 s and 306 repositories. Sweeps had not changed, so the issue stands.
- **The second checker left a fault in a paused store,** [as it has before](format-5-under-faults.md#failures) (seed 63002). It asked to cut off one server 0.3 s into a pause of 21 s, got no id,
  and so never ended that fault. A new process of that server could not reach storage for a minute, and exited. The next one served at once, when the faults had been cleared.

## Runs

*Own* is `--own-connections`. *Busy* is the share of the run's cores that anything used. *Slowest* is the longest request to a healthy server, in seconds.
The second checker ran for 120 s, and its operations are the lines of its record. bf4c51a2 had every run. It replaced b2eaa546 before `failover`, `false-answers` and `odd-requests` had run on that.

| run | build | seed | busy | operations | faults | slowest | result |
|---|---|--:|--:|--:|--:|--:|---|
| `odd-requests` | 403d8e1b | 63011 | 91% of 6 | 45,928 | 3 | 21.3 | **failed:** `no-starvation` |
| `restored-parent` | 403d8e1b | 63011 | 79% of 6 | 44,170 | 4 | 1.0 | passed |
| `ways-back` | 403d8e1b | 63011 | 83% of 6 | 38,899 | 8 | 2.1 | passed |
| `answers` | 403d8e1b | 63011 | 90% of 6 | 144,250 | 100 | 3.2 | passed |
| `derived-files` | 403d8e1b | 63011 | 95% of 6 | 41,606 | 43 | 5.1 | passed |
| `swept-blocks` | 403d8e1b | 63011 | 98% of 6 | 34,046 | 7 | 2.0 | passed |
| `landings` | b16207e4 | 63011 | 99% of 24 | 2,003 | 54 | 3.2 | passed |
| `late-entries` | b16207e4 | 63011 | 99% of 24 | 32,240 | 13 | 1.0 | passed |
| `restored-index` | b16207e4 | 63011 | 99% of 24 | 36,601 | 30 | 1.0 | passed |
| `given-up` | b16207e4 | 63011 | 99% of 24 | 33,144 | 12 | 2.9 | passed |
| mixed faults | b16207e4 | 63021 | 99% of 24 | 134,498 | 89 | 3.6 | passed |
| `restored-bucket` | b16207e4 | 63011 | 99% of 24 | 11,071 | 6 | 0.3 | passed |
| `restored-in-mid-push` | b16207e4 | 63011 | 99% of 24 | 2,049 | 17 | 0.1 | passed |
| the second checker | b16207e4 | 63001 | 99% of 24 | 113,492 | 39 | | passed |
| `damaged-spools` | b16207e4 | 63011 | 99% of 24 | 36,602 | 164 | 1.2 | passed |
| `skewed-clocks` | b16207e4 | 63011 | 99% of 24 | 46,336 | 9 | 1.0 | passed |
| `brief-outages` | b16207e4 | 63011 | 94% of 24 | 29,214 | 5 | 2.1 | passed |
| `floods` | b16207e4 | 63011 | 71% of 24 | 17,572 | 1 | 0.8 | passed |
| `other-buckets` | b16207e4 | 63011 | 50% of 24 | 35,264 | 19 | 1.0 | passed |
| `long-outages` | b16207e4 | 63011 | 55% of 24 | 37,945 | 5 | 0.5 | passed |
| the second checker, own | b16207e4 | 63002 | 68% of 24 | 136,691 | 38 | | **failed:** `no-crash` |
| `false-answers` | b16207e4 | 63011 | 36% of 24 | 33,031 | 11 | | passed |
| `failover` | b16207e4 | 63031 | 57% of 24 | 34,987 | 5 | 0.3 | passed |
| `odd-requests` | b16207e4 | 63011 | 78% of 24 | 63,172 | 3 | 18.0 | **failed:** `no-starvation` |
| mixed faults | b2eaa546 | 63022 | 96% of 24 | 143,793 | 91 | 3.9 | passed |
| the second checker | b2eaa546 | 63003 | 96% of 24 | 133,881 | 40 | | passed |
| the second checker, own | b2eaa546 | 63004 | 96% of 24 | 123,272 | 35 | | passed |
| `answers` | b2eaa546 | 63012 | 97% of 24 | 168,073 | 111 | 3.4 | passed |
| `ways-back` | b2eaa546 | 63012 | 99% of 24 | 39,704 | 8 | 1.9 | passed |
| `derived-files` | b2eaa546 | 63012 | 99% of 24 | 32,060 | 37 | 4.9 | passed |
| `restored-parent` | b2eaa546 | 63012 | 99% of 24 | 47,409 | 4 | 1.0 | passed |
| `late-entries` | b2eaa546 | 63012 | 98% of 24 | 35,948 | 15 | 1.0 | passed |
| `swept-blocks` | b2eaa546 | 63012 | 98% of 24 | 47,771 | 7 | 2.3 | passed |
| `restored-index` | b2eaa546 | 63012 | 97% of 24 | 36,091 | 30 | 1.0 | passed |
| `landings` | b2eaa546 | 63012 | 97% of 24 | 2,131 | 127 | 6.1 | passed |
| `given-up` | b2eaa546 | 63012 | 95% of 24 | 32,848 | 12 | 2.5 | passed |
| `brief-outages` | b2eaa546 | 63012 | 94% of 24 | 33,092 | 5 | 0.9 | passed |
| `restored-bucket` | b2eaa546 | 63012 | 94% of 24 | 10,270 | 6 | 0.2 | passed |
| `restored-in-mid-push` | b2eaa546 | 63012 | 87% of 24 | 2,049 | 17 | 0.1 | passed |
| `long-outages` | b2eaa546 | 63012 | 92% of 24 | 35,862 | 5 | 0.9 | passed |
| `damaged-spools` | b2eaa546 | 63012 | 89% of 24 | 37,987 | 152 | 1.0 | passed |
| `floods` | b2eaa546 | 63012 | 94% of 24 | 18,199 | 1 | 1.4 | passed |
| `skewed-clocks` | b2eaa546 | 63012 | 90% of 24 | 50,222 | 9 | 1.0 | passed |
| `other-buckets` | b2eaa546 | 63012 | 94% of 24 | 37,698 | 19 | 1.4 | passed |
| `false-answers` | bf4c51a2 | 63013 | 96% of 24 | 29,010 | 11 | 0.2 | passed |
| `other-buckets` | bf4c51a2 | 63013 | 95% of 24 | 38,796 | 19 | 1.4 | passed |
| `floods` | bf4c51a2 | 63013 | 72% of 24 | 17,698 | 1 | 1.4 | passed |
| the second checker, own | bf4c51a2 | 63006 | 86% of 24 | 119,601 | 40 | | passed |
| the second checker | bf4c51a2 | 63005 | 85% of 24 | 122,377 | 38 | | passed |
| mixed faults | bf4c51a2 | 63023 | 85% of 24 | 123,104 | 81 | 3.5 | passed |
| `long-outages` | bf4c51a2 | 63013 | 79% of 24 | 35,875 | 5 | 1.1 | passed |
| `answers` | bf4c51a2 | 63013 | 84% of 24 | 131,295 | 98 | 4.5 | passed |
| `ways-back` | bf4c51a2 | 63013 | 79% of 24 | 36,849 | 8 | 1.9 | passed |
| `swept-blocks` | bf4c51a2 | 63013 | 80% of 24 | 40,674 | 7 | 2.0 | passed |
| `restored-parent` | bf4c51a2 | 63013 | 81% of 24 | 56,836 | 4 | 1.0 | passed |
| `derived-files` | bf4c51a2 | 63013 | 81% of 24 | 49,123 | 44 | 4.8 | passed |
| `late-entries` | bf4c51a2 | 63013 | 81% of 24 | 34,704 | 15 | 1.0 | passed |
| `landings` | bf4c51a2 | 63013 | 85% of 24 | 4,198 | 59 | 1.3 | passed |
| `restored-index` | bf4c51a2 | 63013 | 89% of 24 | 54,857 | 44 | 1.0 | passed |
| `restored-bucket` | bf4c51a2 | 63013 | 96% of 24 | 11,440 | 11 | 0.2 | passed |
| `restored-in-mid-push` | bf4c51a2 | 63013 | 96% of 24 | 2,049 | 17 | 0.1 | passed |
| `given-up` | bf4c51a2 | 63013 | 95% of 24 | 33,499 | 12 | 2.5 | passed |
| `brief-outages` | bf4c51a2 | 63013 | 96% of 24 | 32,292 | 5 | 1.0 | passed |
| `skewed-clocks` | bf4c51a2 | 63013 | 99% of 24 | 54,066 | 9 | 1.0 | passed |
| `failover` | bf4c51a2 | 63033 | 99% of 24 | 34,463 | 5 | 0.5 | passed |
| `damaged-spools` | bf4c51a2 | 63013 | 99% of 24 | 38,644 | 154 | 1.0 | passed |
| `odd-requests` | bf4c51a2 | 63013 | 98% of 24 | 55,332 | 3 | 13.1 | passed |

## Known bugs, staged again

Each of 157 scripts stages a known bug. On 403d8e1b, 151 found the right behaviour, and on b2eaa546 and bf4c51a2, 152. A changing template can now be forked over 359 times.
One shows its bug on all three, as expected: no event names its agent. One showed a balancer's repeated deletion on 403d8e1b, since it was not given the guide and used old settings for nginx. It passes with the guide's.

Four did not reach their fault. These ways to stage them pass on 403d8e1b and bf4c51a2:

| what it stages | why not | staged again |
|---|---|---|
| `verify` of a young fork whose shared table is lost | A fork no longer makes its parent write a table. | The parent is collected first. Another copy loses the shared records instead. |
| an interrupted export beside other files | A small repository has no file to wait for. | It has larger commits. |
| a late change of settings or webhooks | The swap does not wait for the record. | The swap hangs too. |
| an export where Git uses reftable | It needs a newer Git. | It has one. |

## Tests that were removed

36 tests of 5935a5c are not in abd8f0d4. Each was read, as were the successors that are named here. **Each has a successor as strict or has lost its mechanism, but for two trades.**
[An earlier check](tests-after-format-5.md) agrees.

| tests | of | verdict |
|--:|---|---|
| 10 | LFS notes and the tally | The mechanism is gone. `TestStrayLFSObjectsNeitherHideNorProlongALoss` and its neighbours keep the behaviour. Two that were expected to fail now must pass. |
| 8 | clocks, dates and the life of keys | Ticks replaced them. `TestNothingSeemsOlderThanItIs`, `TestServersClockKeepsNoGarbage` and `TestKeyLastsAnHourOfTicks` are as strict, and format 4's table of cases stays. |
| 5 | root's files in another's folder | The mechanism is gone: `TestAnotherUsersFolderIsOnlyRead`. |
| 4 | labels in URLs, and earlier builds | The mechanisms are gone. `TestCopyOfAPushThroughAViewIsToldFromARival` keeps the odd character. |
| 2 | a webhook that holds back collection | It no longer does. `TestDeadWebhookHoldsBackNoCollection` and `TestDeadWebhookHoldsBackNoPurge` are stricter. |
| 2 | the writes that a push takes | Stricter, but **a push that follows another at once may also wait for a read:** `TestEveryEntryThatFitsTakesOneWrite`. |
| 2 | tokens that are stored by path | **Weaker:** `credential.useHttpPath` behind a proxy worked in one of them, and no longer does. The changelog has the step. |
| 3 | a crossed refusal, a fork across a restore, and views | Each has a successor that asserts the behaviour. `TestRefusalAndACopyThatItCrossesAgree` allows either outcome, if all agree on it. |

25 more had gone by 403d8e1b. The 16 that test what holds and their copies protect were compared with those of pins, and are as strict. A fork that was put back while its pin shrank was expected to fail, and now must pass.
The other nine were not compared.

## Tests that were changed

| commit | verdict |
|---|---|
| 87adbb8f, rushes get a larger cache | **Looser:** it changed a workload after a failure, though only that of new schedules. With the 1 MB cache put back, 18 schedules passed. Of 93, seed 131133 failed the 3 s of a calm read, with 3.1 s, and a limit of 6 s with 7.0 s. With that limit at 120 s all passed, so it hid no fault of safety there. No rush now meets a tiny cache. |
| 425e1d29, the list of forks and the feed's planted bug | As strict. The flood still asks for about 500 forks. |
| b16207e4, `TestBurstLeavesFewConnections` | 7c096ea5 had loosened it. It is as it was. |
| b2eaa546, a fork's first copy is held at its index | As strict. Its assertions are the same, and it passed 10 runs of 10. |
| bf4c51a2, knocks | The refusal that the old test asserted is gone, and the new one asserts that. |
