# The drills and the known bugs on the final build

2027-01-08. An independent check of 1168ba40, and of d9c3cb73 before it, with new seeds. **All 41 runs of the fault check passed, and no script showed its bug.** Four scripts did not finish.
Three runs and five scripts went side by side on 12 cores, beside other tests. Only `failover` had a quiet machine. The stores were in memory, and each run had eight servers.
No run uses a purge of objects, checks, mirrors, owners' webhooks, `kedge bucket copy` or a fleet of two builds, or reaches the paths that only a larger fleet takes.

## Scripts that did not finish

Each of 157 scripts stages a known bug. They ran with Git 2.56 and libgit2 1.9.7. On d9c3cb73, 154 found the right behaviour, and on 1168ba40, 153.

- **A `git push --mirror` that deletes 10,000 branches had not ended after 150 s** on 1168ba40, at a load of about 150. It had passed on d9c3cb73. That run kept no trace, so it was repeated once, with one, to find the cause.
  On a quiet machine the push was right, and took 77 s. `git send-pack` spent them computing, before it sent its request, which the server answered in 0.1 s.
  Given 10,000 deletions for a local repository, with no Kedge, `git send-pack --stdin` computes for 72 s. So half a core is too little for the script's limit.
- **Three did not reach their fault on either build,** as in the last check: `verify` of a young fork, an interrupted export, and a late change of settings.
  Copies that stage them [in other ways](pins-and-the-queue-under-faults.md#known-bugs-staged-again) passed on both, and in a trial on an earlier build. The fork's loss of shared records was not staged.

On both builds a push took 3 requests and no redirect, or 4 behind a proxy, where Git still warns of a redirect of 71 characters.
Beside over 100 deletions a second, none of 40 copies of a push applied twice, and none of 40 that were given up applied late, with a proxy or without.

## Slow, but within the limit of 15 s

- The longest request of `swept-blocks` took 2.2 and 5.1 s. [The last check's fetch of 24 s](cheap-forks-and-collection-under-faults.md#failures) did not come again, so **its cause is still unknown.**
- `odd-requests` reached 11.6 and 11.3 s. Both were [sweeps](../bugs/open/slow-sweep.md).
- Under mixed faults on d9c3cb73, a revocation took 9.7 s, and a creation and some fetches through another server 8 s. They began a second after a third server lost its storage, and four more were stopped meanwhile. The wait was not traced.

## Runs

*Busy* is the share of the 12 cores that anything used. *Load* is the load average of the machine's 32 cores as the run ended. *Slowest* is the longest request to a healthy server, in seconds.
None was repeated. `failover` ran only on 1168ba40.

| run | build | seed | busy | load | operations | faults | slowest |
|---|---|--:|--:|--:|--:|--:|--:|
| `restored-in-mid-push` | d9c3cb73 | 76001 | 98% | 156 | 1,797 | 15 | 0.2 |
| `restored-bucket` | d9c3cb73 | 76002 | 98% | 214 | 9,948 | 8 | 0.2 |
| `late-entries` | d9c3cb73 | 76003 | 98% | 170 | 37,248 | 15 | 1.0 |
| `restored-index` | d9c3cb73 | 76004 | 100% | 372 | 32,954 | 30 | 1.5 |
| `restored-parent` | d9c3cb73 | 76005 | 100% | 333 | 33,427 | 4 | 1.2 |
| `landings` | d9c3cb73 | 76006 | 100% | 335 | 2,490 | 60 | 1.5 |
| `false-answers` | d9c3cb73 | 76007 | 100% | 312 | 26,195 | 11 | 0.3 |
| `given-up` | d9c3cb73 | 76008 | 100% | 292 | 29,146 | 11 | 2.7 |
| `skewed-clocks` | d9c3cb73 | 76009 | 100% | 243 | 45,747 | 9 | 1.1 |
| `damaged-spools` | d9c3cb73 | 76010 | 95% | 160 | 33,424 | 168 | 1.4 |
| `answers` | d9c3cb73 | 76011 | 86% | 79 | 80,020 | 53 | 3.4 |
| `derived-files` | d9c3cb73 | 76012 | 84% | 90 | 44,453 | 51 | 4.0 |
| `other-buckets` | d9c3cb73 | 76013 | 77% | 69 | 35,660 | 19 | 1.0 |
| `ways-back` | d9c3cb73 | 76014 | 85% | 82 | 38,789 | 8 | 2.2 |
| `floods` | d9c3cb73 | 76015 | 94% | 82 | 17,020 | 1 | 1.0 |
| `swept-blocks` | d9c3cb73 | 76016 | 93% | 242 | 35,799 | 7 | 2.2 |
| `brief-outages` | d9c3cb73 | 76017 | 95% | 271 | 33,258 | 5 | 1.0 |
| `long-outages` | d9c3cb73 | 76018 | 96% | 228 | 35,808 | 5 | 1.0 |
| `odd-requests` | d9c3cb73 | 76019 | 99% | 227 | 53,149 | 3 | 11.6 |
| mixed faults | d9c3cb73 | 76020 | 91% | 108 | 192,690 | 86 | 9.7 |
| `restored-in-mid-push` | 1168ba40 | 76031 | 100% | 128 | 1,797 | 15 | 0.1 |
| `restored-bucket` | 1168ba40 | 76032 | 100% | 128 | 7,542 | 6 | 0.2 |
| `late-entries` | 1168ba40 | 76033 | 100% | 174 | 36,717 | 15 | 2.4 |
| `restored-index` | 1168ba40 | 76034 | 100% | 178 | 35,495 | 30 | 1.0 |
| `restored-parent` | 1168ba40 | 76035 | 100% | 178 | 42,920 | 4 | 1.0 |
| `landings` | 1168ba40 | 76036 | 100% | 184 | 3,092 | 122 | 5.1 |
| `false-answers` | 1168ba40 | 76037 | 100% | 171 | 32,483 | 11 | 0.2 |
| `given-up` | 1168ba40 | 76038 | 100% | 199 | 32,320 | 12 | 2.3 |
| `skewed-clocks` | 1168ba40 | 76039 | 100% | 162 | 46,321 | 9 | 1.1 |
| `damaged-spools` | 1168ba40 | 76040 | 100% | 152 | 36,445 | 158 | 1.4 |
| `answers` | 1168ba40 | 76041 | 100% | 152 | 67,743 | 55 | 2.6 |
| `derived-files` | 1168ba40 | 76042 | 100% | 140 | 44,981 | 52 | 4.2 |
| `other-buckets` | 1168ba40 | 76043 | 100% | 143 | 39,856 | 19 | 1.7 |
| `ways-back` | 1168ba40 | 76044 | 99% | 171 | 40,991 | 8 | 2.8 |
| `floods` | 1168ba40 | 76045 | 99% | 168 | 17,763 | 1 | 2.1 |
| `swept-blocks` | 1168ba40 | 76046 | 97% | 151 | 36,279 | 7 | 5.1 |
| `brief-outages` | 1168ba40 | 76047 | 94% | 129 | 33,161 | 5 | 1.1 |
| `long-outages` | 1168ba40 | 76048 | 79% | 54 | 37,185 | 5 | 1.0 |
| `odd-requests` | 1168ba40 | 76049 | 77% | 57 | 51,802 | 3 | 11.3 |
| mixed faults | 1168ba40 | 76050 | 44% | 14 | 150,358 | 92 | 2.6 |
| `failover` | 1168ba40 | 76051 | 17% | 4 | 36,332 | 5 | 0.3 |
