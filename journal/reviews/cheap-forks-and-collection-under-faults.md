# Cheap forks and the new collection under faults

2027-01-08. An independent check of eight builds, the last being a3c61891, with new seeds. **No run lost a push or broke a rule of safety,** and a3c61891 passed every drill.
Runs went side by side, and beside other tests, so a failure of speed proves little. The stores were in memory. No run uses checks, mirrors, owners' webhooks or `kedge bucket copy`.
The clusters had five or eight servers, so the paths that only a larger fleet takes were not reached.

## Failures

- **A fetch took 24.0 s, where 15 are allowed,** in `swept-blocks` on 4a2bb5c9. Its pack was right. Its server had a cache of 1 MB, and its packs had been swept under it.
  The nine beside it took 1 to 6 s, and the same fetch there took 11.3 s in the next round. We suspect thrashing blocks on starved cores, but **the cause was not found.** Two other seeds passed on later builds, with no fix for it.
- **[A sweep took 15.8 s](../bugs/open/slow-sweep.md)** in `odd-requests` on e34921bd, with 162 repositories at the end. Another seed passed on a3c61891. Sweeps had not changed, so the issue stands.
- **The script for a slow relayed push failed** on be613909, at a load of 269. It holds writes of packs during 8,400 other pushes. Those took 13 s, so the servers gave up on storage,
  and refused the script's control push too. It passed on a3c61891.
- **The script for file names that are not UTF-8 got no cluster** within 20 s on a3c61891, at a load of 350, and kept no log. A test may have had its port. It was repeated once, and passed.

## Runs

*Busy* is the share of the run's cores that anything used. *Load* is the load average of the machine's 32 cores as the run ended. *Slowest* is the longest request to a healthy server, in seconds.
The second checker ran for 120 s, and its operations are the lines of its record. Seed 64001 did not exercise `slow-clone` or `drain`, nor 64002 `prompt-refusal`.

| run | build | seed | busy | load | operations | faults | slowest | result |
|---|---|--:|--:|--:|--:|--:|--:|---|
| the second checker | be613909 | 64001 | 99% of 4 | 108 | 74,439 | 39 |  | passed |
| `late-entries` | 46e411f3 | 64011 | 99% of 4 | 127 | 10,928 | 7 | 2.2 | passed |
| `restored-parent` | 46e411f3 | 64011 | 99% of 4 | 140 | 12,480 | 3 | 2.4 | passed |
| `ways-back` | 46e411f3 | 64011 | 100% of 4 | 172 | 13,145 | 6 | 8.2 | passed |
| `landings` | 46e411f3 | 64011 | 97% of 4 | 113 | 1,330 | 80 | 1.6 | passed |
| `answers` | 46e411f3 | 64011 | 99% of 4 | 92 | 86,808 | 104 | 6.3 | passed |
| `restored-index` | 4f85b3f0 | 64011 | 98% of 4 | 127 | 34,849 | 30 | 1.5 | passed |
| `derived-files` | 4f85b3f0 | 64011 | 99% of 4 | 140 | 25,691 | 41 | 3.9 | passed |
| `other-buckets` | 4a2bb5c9 | 64011 | 100% of 4 | 269 | 10,031 | 7 | 7.1 | passed |
| `swept-blocks` | 4a2bb5c9 | 64011 | 100% of 4 | 243 | 49,024 | 7 | 24.0 | **failed:** `no-starvation` |
| `false-answers` | 4a2bb5c9 | 64011 | 100% of 4 | 191 | 11,015 | 11 | 0.2 | passed |
| `given-up` | 672fdb2a | 64011 | 90% of 4 | 106 | 28,133 | 11 | 2.7 | passed |
| `restored-bucket` | 672fdb2a | 64011 | 80% of 4 | 88 | 10,010 | 6 | 0.2 | passed |
| `restored-in-mid-push` | 672fdb2a | 64011 | 86% of 4 | 56 | 2,049 | 17 | 0.1 | passed |
| `damaged-spools` | fcddf1b4 | 64011 | 88% of 4 | 52 | 38,377 | 154 | 1.0 | passed |
| `brief-outages` | fcddf1b4 | 64011 | 89% of 4 | 124 | 28,019 | 5 | 2.4 | passed |
| `skewed-clocks` | fcddf1b4 | 64011 | 93% of 4 | 347 | 42,263 | 9 | 1.3 | passed |
| `odd-requests` | e34921bd | 64011 | 96% of 16 | 351 | 16,652 | 3 | 15.8 | **failed:** `no-starvation` |
| `floods` | e34921bd | 64011 | 96% of 16 | 340 | 18,645 | 1 | 7.6 | passed |
| `swept-blocks` | e34921bd | 64012 | 91% of 16 | 296 | 39,470 | 7 | 9.5 | passed |
| `long-outages` | e34921bd | 64011 | 88% of 16 | 252 | 20,881 | 5 | 2.4 | passed |
| mixed faults | e34921bd | 64021 | 88% of 16 | 196 | 76,929 | 78 | 4.9 | passed |
| `failover` | e34921bd | 64031 | 80% of 16 | 168 | 36,634 | 5 | 0.9 | passed |
| the second checker | e34921bd | 64002 | 89% of 16 | 163 | 122,640 | 37 |  | passed |
| `ways-back` | a3c61891 | 65011 | 100% of 16 | 361 | 20,509 | 6 | 4.3 | passed |
| `restored-parent` | a3c61891 | 65011 | 100% of 16 | 343 | 26,131 | 4 | 1.2 | passed |
| `swept-blocks` | a3c61891 | 65011 | 100% of 16 | 285 | 46,441 | 7 | 9.8 | passed |
| `answers` | a3c61891 | 65011 | 100% of 16 | 250 | 62,003 | 74 | 3.6 | passed |
| `landings` | a3c61891 | 65011 | 100% of 16 | 247 | 2,061 | 51 | 3.4 | passed |
| the second checker | a3c61891 | 65001 | 100% of 16 | 219 | 130,585 | 41 |  | passed |
| `derived-files` | a3c61891 | 65011 | 100% of 16 | 214 | 36,958 | 42 | 3.6 | passed |
| `late-entries` | a3c61891 | 65011 | 97% of 16 | 186 | 32,126 | 13 | 1.0 | passed |
| `restored-index` | a3c61891 | 65011 | 96% of 16 | 163 | 35,492 | 30 | 1.1 | passed |
| `other-buckets` | a3c61891 | 65011 | 89% of 16 | 126 | 39,644 | 19 | 2.2 | passed |
| `false-answers` | a3c61891 | 65011 | 88% of 16 | 117 | 25,410 | 11 | 0.1 | passed |
| `given-up` | a3c61891 | 65011 | 80% of 16 | 84 | 26,738 | 11 | 2.3 | passed |
| `long-outages` | a3c61891 | 65011 | 86% of 16 | 73 | 32,364 | 5 | 1.5 | passed |
| `damaged-spools` | a3c61891 | 65011 | 81% of 16 | 93 | 38,248 | 140 | 1.0 | passed |
| the second checker | a3c61891 | 65002 | 84% of 16 | 87 | 131,871 | 31 |  | passed |
| `brief-outages` | a3c61891 | 65011 | 81% of 16 | 84 | 33,081 | 5 | 1.0 | passed |
| `floods` | a3c61891 | 65011 | 83% of 16 | 77 | 17,157 | 1 | 1.6 | passed |
| `skewed-clocks` | a3c61891 | 65011 | 84% of 16 | 97 | 43,445 | 9 | 1.1 | passed |
| `restored-bucket` | a3c61891 | 65011 | 88% of 16 | 212 | 10,390 | 6 | 0.2 | passed |
| `restored-in-mid-push` | a3c61891 | 65011 | 91% of 16 | 231 | 2,049 | 17 | 0.1 | passed |
| `odd-requests` | a3c61891 | 65011 | 95% of 16 | 229 | 35,536 | 3 | 11.1 | passed |
| mixed faults | a3c61891 | 65021 | 91% of 16 | 166 | 166,871 | 83 | 3.1 | passed |
| `failover` | a3c61891 | 65031 | 66% of 16 | 65 | 34,392 | 5 | 0.3 | passed |

## Known bugs, staged again

Each of 157 scripts stages a known bug. They ran with Git 2.56. On be613909 and on a3c61891, 153 found the right behaviour, and one failed as told above.
Three did not reach their fault on either: `verify` of a young fork, an interrupted export, and a late change of settings.
Copies that stage them [as the last check did](pins-and-the-queue-under-faults.md#known-bugs-staged-again) passed on 46e411f3 and a3c61891. The fork's loss of shared records was not staged.
