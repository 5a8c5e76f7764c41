# Each kind of read against stock Git, before this round

Topic: checking.

2027-01-04. This stands, as the record of build 8561528 for later builds to be compared with.

    kedge-lab reads --start KEDGE --seed 1 --history PATH --arrival ARRIVAL
    kedge-lab reads --start KEDGE --seed 1 --files 100000 --commits 80000 --bulk-mib 256

The histories were the branches and tags of curl at 5c61e16869 (39,490 commits), Django at 03988c5a5b (34,886) and Git at
1a3e64c6c4 (81,966, a quarter of them merges), and a generated one of 80,000 commits and 570 MB. None had old refs. Stock
was Git 2.39.5. Kedge had one server, and a store with 10 ms reads. [The benchmark](../../lab/benchmark.md) defines the
kinds and the arrivals. Every answer was checked; none was wrong or refused.

The machine had 32 AMD EPYC cores, and other work kept its load average between 20 and 290. **Trust CPU and bytes, and
take the wall times as rough.** Each "first" is one sample.

## Kedge as a multiple of stock Git

Each cell is CPU the first time after a restart / CPU later / bytes later. The history arrived as `pushed`:

| | curl | Django | Git | generated |
|---|--:|--:|--:|--:|
| full | 7.8 / 0.77 / 0.85 | 4.4 / 1.50 / 0.84 | 21 / 0.89 / 1.15 | 26 / 0.61 / 0.97 |
| single-branch | 5.1 / 0.35 / 0.85 | 0.30 / 0.03 / 0.79 | 9.7 / 0.32 / 1.23 | 22 / 0.68 / 0.97 |
| depth-1 | 1.25 / 0.01 / 1.10 | 1.28 / 0.02 / 1.10 | 1.25 / 0.02 / 1.06 | 0.74 / 0.01 / 1.04 |
| incremental | 6.7 / 0.12 / 0.46 | 4.1 / 0.10 / 0.61 | 6.6 / 0.08 / 0.63 | 7.9 / 0.06 / 0.68 |
| behind-1000 | 3.5 / 0.17 / 0.67 | 0.91 / 0.05 / 0.46 | 2.7 / 1.7 / 0.38 | 7.2 / 0.18 / 0.71 |
| behind-10000 | 3.5 / 2.7 / 0.92 | 0.44 / 0.30 / 0.70 | 6.4 / 6.0 / 0.94 | 19 / 17 / 0.86 |
| deepen-50 | 3.7 / 0.19 / 12 | 2.6 / 0.20 / 2.8 | 1.43 / 0.24 / 4.9 | 2.8 / 1.32 / 2.9 |
| unshallow | 0.74 / 0.66 / 0.89 | 0.24 / 0.22 / 0.85 | 1.9 / 1.6 / 1.39 | 1.30 / 1.32 / 1.07 |
| shallow-since | 1.11 / 0.03 / 1.13 | 1.43 / 0.03 / 1.06 | 1.5 / 0.91 / 1.14 | 0.69 / 0.01 / 1.04 |
| blob:none | 14 / 0.49 / 1.06 | 3.1 / 0.20 / 1.00 | 29 / 0.62 / 1.15 | 83 / 0.94 / 1.20 |
| blob:limit=16k | 3.6 / 0.32 / 1.00 | 0.96 / 0.07 / 0.86 | 7.7 / 0.17 / 1.16 | 18 / 0.51 / 1.03 |
| tree:0 | 8.1 / 2.0 / 1.00 | 8.7 / 1.5 / 1.00 | 7.3 / 5.6 / 1.01 | 7.7 / 4.9 / 1.00 |
| tree:1 | 0.59 / 0.18 / 1.02 | 0.76 / 0.16 / 1.03 | 0.41 / 0.26 / 1.08 | 0.25 / 0.15 / 1.09 |
| object:type=commit | 7.3 / 1.29 / 1.00 | 5.9 / 1.49 / 1.00 | 10 / 6.0 / 1.01 | 7.0 / 5.4 / 1.00 |
| depth-1-blob:none | 5.3 / 0.07 / 1.03 | 4.9 / 0.06 / 1.01 | 6.1 / 0.06 / 1.02 | 5.9 / 0.03 / 1.02 |
| lazy-blobs | 3.5 / 0.24 / 1.06 | 3.5 / 0.29 / 1.07 | 0.91 / 0.35 / 1.05 | 10 / 0.13 / 1.01 |

As `imported`:

| | curl | Django | Git |
|---|--:|--:|--:|
| full | 7.5 / 0.53 / 1.05 | 4.4 / 1.5 / 1.09 | 20 / 0.81 / 1.08 |
| single-branch | 5.2 / 0.43 / 1.04 | 0.31 / 0.03 / 1.03 | 9.5 / 0.24 / 1.07 |
| depth-1 | 0.65 / 0.02 / 1.08 | 0.51 / 0.02 / 1.07 | 0.46 / 0.02 / 1.04 |
| incremental | 2.7 / 0.13 / 0.46 | 3.0 / 0.13 / 0.61 | 3.4 / 0.11 / 0.68 |
| behind-1000 | 4.2 / 0.28 / 1.20 | 1.17 / 0.08 / 0.83 | 2.9 / 1.5 / 0.71 |
| behind-10000 | 5.9 / 2.4 / 1.09 | 0.48 / 0.29 / 1.06 | 5.4 / 4.4 / 1.18 |
| deepen-50 | 1.05 / 0.13 / 8.4 | 1.05 / 0.14 / 1.6 | 0.73 / 0.16 / 6.2 |
| unshallow | 0.61 / 0.64 / 1.08 | 0.23 / 0.18 / 1.08 | 1.37 / 1.5 / 1.14 |
| shallow-since | 0.88 / 0.04 / 1.42 | 0.59 / 0.03 / 1.21 | 0.60 / 0.32 / 1.6 |
| blob:none | 13 / 0.62 / 1.00 | 2.8 / 0.17 / 1.00 | 21 / 0.36 / 1.00 |
| blob:limit=16k | 4.0 / 0.28 / 1.06 | 0.98 / 0.06 / 1.06 | 6.5 / 0.16 / 1.07 |
| tree:0 | 7.2 / 1.21 / 1.00 | 6.4 / 1.17 / 1.00 | 7.5 / 4.5 / 1.00 |
| tree:1 | 0.48 / 0.18 / 1.00 | 0.71 / 0.16 / 1.00 | 0.32 / 0.24 / 1.00 |
| object:type=commit | 5.7 / 1.6 / 1.00 | 6.4 / 1.27 / 1.00 | 5.6 / 5.0 / 1.00 |
| depth-1-blob:none | 2.9 / 0.06 / 1.00 | 3.1 / 0.05 / 1.00 | 3.7 / 0.09 / 1.01 |
| lazy-blobs | 2.1 / 0.16 / 1.05 | 2.9 / 0.12 / 1.04 | 0.42 / 0.12 / 1.03 |

And in the other ways, for some of the kinds:

| | curl, `pushed-singly` | curl, `api` | curl, `pushed-by-git` | Git, `pushed-by-git` |
|---|--:|--:|--:|--:|
| full | 7.0 / 0.55 / 0.84 | 19 / 3.2 / 15 | 5.8 / 0.57 / 0.95 | 22 / 0.71 / 1.29 |
| depth-1 | 1.18 / 0.01 / 1.10 | 1.09 / 0.02 / 1.10 |  |  |
| behind-1000 | 3.4 / 0.21 / 0.67 | 18 / 0.96 / 13 | 4.1 / 0.21 / 0.65 | 2.3 / 1.7 / 0.39 |
| behind-10000 | 8.4 / 2.7 / 0.91 | 37 / 11 / 18 | 3.7 / 2.3 / 1.00 | 13 / 4.7 / 1.01 |
| deepen-50 | 2.9 / 0.16 / 12 | 8.5 / 0.24 / 41 |  |  |
| unshallow | 0.69 / 0.67 / 0.88 | 1.7 / 1.5 / 16 |  |  |
| shallow-since | 0.95 / 0.05 / 1.13 | 1.27 / 0.15 / 7.6 |  |  |

| seconds of the server's CPU for loading and upkeep | curl | Django | Git | generated |
|---|--:|--:|--:|--:|
| `pushed` | 40 | 72 | 106 | 168 |
| `imported` | 13 | 20 | 28 | |
| `pushed-singly`; `api`; `pushed-by-git` | 278; 480; 34 | | –; –; 92 | |

## At 500,000 commits

    kedge-lab reads --start KEDGE --seed 1 --files 100000 --commits 500000 --bulk-mib 1024 --refs 0

Loading and upkeep took Kedge 1,476 s of CPU. **Only seven kinds were measured.** We stopped the run after an hour, when the
lab had spent nine minutes on `unshallow` and 16 GB of memory. Stock Git's pack is the larger here, which we did not look into.

| | Kedge's CPU, s: first; later | stock's | Kedge's MB | stock's |
|---|--:|--:|--:|--:|
| full | 184; 5.8 | 12; 13 | 2,240 | 3,180 |
| single-branch | 186; 5.4 | 15; 13 | 2,240 | 3,180 |
| depth-1 | 21; 0.26 | 23; 22 | 116 | 111 |
| incremental | 2.6; 0.007 | 0.37; 0.36 | 2.0 | 2.1 |
| behind-1000 | 3.4; 0.03 | 0.49; 0.39 | 5.6 | 9.4 |
| behind-10000 | 14; 9.1 | 0.85; 0.93 | 45 | 68 |
| deepen-50 | 7.2; 2.3 | 1.3; 1.4 | 8.8 | 2.7 |

## What stands out

- A restarted server's first full clone costs 4 to 26 times stock's CPU, and its first blobless one up to 83 times.
- Even when repeated, a fetch from 10,000 commits behind costs up to 17 times stock's CPU, and `tree:0` up to 5.6 times.
- Deepening by 50 sends 1.6 to 12 times stock's bytes, and after API commits 41 times.
- After API commits, curl's full clone is 1,251 MB against 81.
- In three runs the *first* fetch from 10,000 commits behind was about as large as a full clone: 74 MB and later 27 (curl,
  `pushed-singly`), 1,251 and 451 (curl, `api`), and 170 and 25 (Git, `pushed-by-git`). We did not look for the cause.
- An independent check found full clones after pushes at 1.45 to 2.5 times stock's bytes. **We did not reproduce that:**
  ours are 0.84 to 1.15 after the lab's pushes, and 0.95 and 1.29 after the `git` program's. The lab's thin packs make
  each object a delta against its version before, which on curl and Django is better than what Git's search finds. So do
  not judge bytes by `pushed` alone.

## Which pack stock Git gets

We first had Git choose its deltas afresh (`git repack -adf`), as it does for commits that were pushed one at a time. When
Kedge's clone of curl came out smaller than that, we guessed that the deltas which the repositories came with would be a
stricter baseline. They were far worse: full clones of 127, 289 and 318 MB for curl, Django and Git, against 88, 167 and
145. So Git chooses afresh, and the baseline does not depend on who packed the source.

## Not measured

- The generated history at 500,000 commits. We stopped it, for lack of disk and time, when 190,000 had been loaded.
- Go's history. Our copy lacked eight large blobs, and the lab refuses a history that is not whole.

## The figures themselves

The history arrived as `pushed`. CPU is in seconds. Stock's figures are those of its later reads; it keeps nothing
between requests.

### curl

| | CPU, first | later | stock | MB, first | later | stock | seconds, first | later | stock |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| full | 3.58 | 0.315 | 0.407 | 74.9 | 74.9 | 87.8 | 3.4 | 0.542 | 1.05 |
| single-branch | 3.03 | 0.24 | 0.681 | 74.6 | 74.6 | 88 | 3.97 | 0.368 | 0.857 |
| depth-1 | 1.35 | 0.016 | 1.17 | 6.11 | 6.11 | 5.56 | 1.24 | 0.0412 | 0.749 |
| incremental | 0.33 | 0.00675 | 0.0553 | 0.0244 | 0.0247 | 0.0533 | 0.112 | 0.0258 | 0.0647 |
| behind-1000 | 0.54 | 0.026 | 0.151 | 2.91 | 2.91 | 4.32 | 0.233 | 0.0496 | 0.157 |
| behind-10000 | 1.46 | 1.02 | 0.374 | 27 | 27 | 29.4 | 1.07 | 0.955 | 0.423 |
| deepen-50 | 0.6 | 0.03 | 0.155 | 1.22 | 1.22 | 0.105 | 0.322 | 0.056 | 0.132 |
| unshallow | 3.82 | 3.23 | 4.91 | 74 | 74 | 82.7 | 3.73 | 3.89 | 4.8 |
| shallow-since | 1.41 | 0.036 | 1.28 | 8.75 | 8.75 | 7.74 | 1.02 | 0.0715 | 1.14 |
| blob:none | 3.1 | 0.13 | 0.263 | 30.9 | 30.9 | 29 | 3.45 | 0.282 | 0.289 |
| blob:limit=16k | 3.24 | 0.255 | 0.808 | 47.2 | 47.2 | 47 | 3.39 | 0.417 | 1.05 |
| tree:0 | 0.97 | 0.225 | 0.115 | 16.3 | 16.3 | 16.3 | 1.87 | 0.666 | 0.273 |
| tree:1 | 0.92 | 0.26 | 1.41 | 19.6 | 19.6 | 19.2 | 1.62 | 0.616 | 1.8 |
| object:type=commit | 0.91 | 0.17 | 0.132 | 16.3 | 16.3 | 16.3 | 1.04 | 0.28 | 0.178 |
| depth-1-blob:none | 0.26 | 0.00375 | 0.0561 | 0.146 | 0.146 | 0.143 | 0.222 | 0.0321 | 0.124 |
| lazy-blobs | 0.3 | 0.02 | 0.082 | 0.308 | 0.257 | 0.242 | 0.486 | 0.0488 | 0.151 |

### Django

| | CPU, first | later | stock | MB, first | later | stock | seconds, first | later | stock |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| full | 5.61 | 1.89 | 1.26 | 140 | 140 | 167 | 5.44 | 1.97 | 1.97 |
| single-branch | 3.81 | 0.34 | 12.4 | 113 | 113 | 144 | 3.42 | 0.447 | 7.52 |
| depth-1 | 2.7 | 0.036 | 2.01 | 14.9 | 14.9 | 13.5 | 2.18 | 0.0562 | 1.65 |
| incremental | 0.24 | 0.0065 | 0.0673 | 0.0586 | 0.0643 | 0.106 | 0.116 | 0.0294 | 0.0838 |
| behind-1000 | 0.48 | 0.026 | 0.521 | 3.64 | 3.65 | 7.9 | 0.314 | 0.0522 | 0.459 |
| behind-10000 | 1.68 | 1.22 | 4.09 | 34.6 | 34.6 | 49.2 | 1.7 | 1.21 | 4.05 |
| deepen-50 | 0.77 | 0.056 | 0.287 | 1.89 | 1.89 | 0.669 | 0.971 | 0.131 | 0.292 |
| unshallow | 3.94 | 3.09 | 13.8 | 109 | 109 | 128 | 6.57 | 3.26 | 18.6 |
| shallow-since | 2.85 | 0.062 | 2.14 | 18.3 | 18.3 | 17.3 | 4 | 0.209 | 2.63 |
| blob:none | 3.2 | 0.215 | 1.08 | 29.8 | 29.8 | 29.8 | 3.64 | 0.249 | 1.53 |
| blob:limit=16k | 3.57 | 0.265 | 3.8 | 58 | 58 | 67.5 | 4.24 | 0.567 | 5.73 |
| tree:0 | 0.76 | 0.17 | 0.112 | 10.2 | 10.2 | 10.2 | 2.16 | 0.567 | 0.45 |
| tree:1 | 0.7 | 0.16 | 1.01 | 12.8 | 12.8 | 12.5 | 1.32 | 0.394 | 1.55 |
| object:type=commit | 0.68 | 0.155 | 0.104 | 10.2 | 10.2 | 10.2 | 1.09 | 0.326 | 0.237 |
| depth-1-blob:none | 0.32 | 0.00475 | 0.0846 | 0.451 | 0.451 | 0.444 | 0.243 | 0.0292 | 0.113 |
| lazy-blobs | 0.42 | 0.0245 | 0.0836 | 0.616 | 0.269 | 0.252 | 0.579 | 0.0565 | 0.131 |

### Git

| | CPU, first | later | stock | MB, first | later | stock | seconds, first | later | stock |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| full | 17.1 | 0.72 | 0.807 | 166 | 166 | 145 | 14.5 | 1.02 | 1.39 |
| single-branch | 17.5 | 0.53 | 1.64 | 159 | 159 | 129 | 17.5 | 1.08 | 1.66 |
| depth-1 | 2.76 | 0.034 | 2.21 | 14.3 | 14.3 | 13.5 | 2.01 | 0.085 | 1.72 |
| incremental | 0.43 | 0.00825 | 0.0974 | 0.116 | 0.121 | 0.191 | 0.304 | 0.0325 | 0.108 |
| behind-1000 | 2.2 | 1.43 | 0.833 | 2.62 | 2.73 | 7.11 | 2.08 | 1.65 | 0.473 |
| behind-10000 | 6.91 | 6.37 | 1.06 | 23.6 | 23.6 | 25.1 | 11.4 | 9.64 | 0.897 |
| deepen-50 | 17.4 | 2.93 | 12.2 | 140 | 140 | 28.7 | 29.3 | 4.89 | 14.2 |
| unshallow | 17.1 | 16.5 | 10.4 | 156 | 156 | 113 | 27.8 | 20.2 | 15.9 |
| shallow-since | 8.24 | 5.22 | 5.73 | 22.8 | 22.8 | 20 | 9.42 | 5.81 | 5.43 |
| blob:none | 16.1 | 0.325 | 0.528 | 82.2 | 82.2 | 71.3 | 18 | 0.742 | 1.13 |
| blob:limit=16k | 14.7 | 0.35 | 2.03 | 100 | 100 | 86.2 | 19.4 | 0.77 | 2.61 |
| tree:0 | 1.95 | 1.48 | 0.266 | 36 | 36 | 35.7 | 1.91 | 1.59 | 0.507 |
| tree:1 | 2.24 | 1.67 | 6.42 | 60.1 | 60.1 | 55.4 | 2.01 | 1.86 | 6.83 |
| object:type=commit | 2.11 | 1.56 | 0.26 | 36 | 36 | 35.7 | 1.91 | 2.28 | 0.477 |
| depth-1-blob:none | 0.41 | 0.00425 | 0.0684 | 0.27 | 0.27 | 0.265 | 0.372 | 0.0281 | 0.0903 |
| lazy-blobs | 1.25 | 0.0388 | 0.111 | 4.18 | 0.407 | 0.389 | 1.04 | 0.0557 | 0.114 |

### Generated

| | CPU, first | later | stock | MB, first | later | stock | seconds, first | later | stock |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| full | 59 | 1.77 | 2.88 | 555 | 555 | 573 | 58.6 | 4.42 | 5.32 |
| single-branch | 55.3 | 1.6 | 2.36 | 555 | 555 | 573 | 78.3 | 4.19 | 7.97 |
| depth-1 | 12.5 | 0.222 | 16.7 | 112 | 112 | 108 | 21.4 | 0.401 | 21.2 |
| incremental | 0.85 | 0.0055 | 0.0973 | 0.271 | 0.0626 | 0.0924 | 0.612 | 0.0281 | 0.153 |
| behind-1000 | 1.46 | 0.036 | 0.199 | 5.98 | 5.99 | 8.38 | 1.39 | 0.0937 | 0.288 |
| behind-10000 | 12 | 10.3 | 0.599 | 59.5 | 59.5 | 69.4 | 16.3 | 12.1 | 1.09 |
| deepen-50 | 4.57 | 2.25 | 1.7 | 19 | 19 | 6.52 | 8.03 | 2.96 | 2.19 |
| unshallow | 61 | 61.2 | 46.5 | 498 | 498 | 467 | 63.8 | 63.5 | 43 |
| shallow-since | 13 | 0.256 | 19.5 | 123 | 123 | 118 | 9.89 | 0.365 | 13.2 |
| blob:none | 56.9 | 0.745 | 0.79 | 134 | 134 | 112 | 60.9 | 0.836 | 0.771 |
| blob:limit=16k | 56 | 1.36 | 2.68 | 238 | 238 | 231 | 45 | 2.39 | 2.09 |
| tree:0 | 2.27 | 1.25 | 0.255 | 29.5 | 29.5 | 29.5 | 1.48 | 1.21 | 0.253 |
| tree:1 | 2.18 | 1.38 | 8.9 | 47.4 | 47.4 | 43.6 | 1.41 | 1.28 | 7.48 |
| object:type=commit | 2.01 | 1.19 | 0.222 | 29.5 | 29.5 | 29.5 | 1.32 | 1.16 | 0.255 |
| depth-1-blob:none | 2.02 | 0.012 | 0.464 | 4.34 | 4.34 | 4.28 | 1.24 | 0.0366 | 0.406 |
| lazy-blobs | 1.04 | 0.0133 | 0.1 | 0.112 | 0.285 | 0.281 | 0.32 | 0.0211 | 0.102 |
