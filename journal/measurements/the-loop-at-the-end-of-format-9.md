# The loop at the end of format 9

Topic: the log.

2027-01-10. 5a56d854 ran in turn with the release, f9f247db, and the first version, 1c945b5. Only a fix to an error's wrapping followed it. **The loop's targets for p50, p99 and cores are all missed.** The median is 19 ms under the release's, but the gain at p99 is small, and the heap has doubled. [The trace](loop-traced.md) has the bottlenecks; no new profile was taken.

One machine of 32 cores, tmpfs, 8 servers, reference rates, views, 100,000 files, 10,000 commits, **20,000 refs (not 2 million), and no full clones**. Each series had a new seed, and the newer build's `kedge-lab` drove both builds.
Each run began from a copy of a cluster that had 25 s of upkeep after loading. No answer was wrong, and no request failed except through a killed server. Cells are runs 1, 2 and 3, and times are in ms.

## Beside the release

Runs lasted 20 s, after 7 of warm-up, with seed 100930. None blamed the generator.

| | f9f247db | 5a56d854 | target |
|---|---|---|---|
| **`--own-connections`:** loop p50 | 120, 117, 117† | 98, 97, 104† | 90 **missed** |
| loop p99 | 189, 175, 219† | 166, 161, 178† | 135 **missed** |
| small loops' p99 | 166, 160, 161 | 153, 136, 169 | |
| large loops' p50 | 265, 242, 242 | 189, 175, 187 | |
| depth-1 clones' p99 | 262, 257, 284 | **649, 354, 486** | |
| server cores | 5.06, 4.63, 4.61 | 4.44, 4.48, 4.85 | 2.5 **missed** |
| peak heap, MiB | 964, 1,239, 944 | **2,182, 2,441, 1,909** | |
| storage requests, $ an hour | 2.29, 2.32, 2.31 | 2.49, 2.49, 2.46 | 3.20 met |
| **The defaults, behind nginx:** loop p50 | 135, 140, 142† | 126, 126, 132† | 102 **missed** |
| loop p99 | 242, 235, 491† | 173, 185, 213† | 145 **missed** |
| small loops' p99 | 183, 211, 482 | 166, 176, 199 | |
| large loops' p50 | 260, 270, 279 | 187, 207, 209 | |
| depth-1 clones' p99 | 298, 357, 816 | 287, 320, 378 | |
| server cores, without nginx's | 4.68, 5.11, 5.19 | 4.45, 4.22, 4.86 | 3 **missed** |
| peak heap, MiB | 724, 976, 853 | **2,054, 2,017, 1,626** | |
| $ an hour | 2.36, 2.26, 2.31 | 2.92, 2.93, 2.92 | 3.20 met |

† The host withheld 27 and 37 processor-seconds in the 77 s of these two pairs of runs, so no third run here is a clean result. In the other pairs it withheld 1 to 7.

## Beside the first version

These had `--own-connections`, 20 s and seed 100942. The host withheld 6 processor-seconds in the run marked \*, and under 3 in the others.

| | 1c945b5 | 5a56d854 |
|---|---|---|
| loop p50 | 137, 136, 136 | 100\*, 97, 97 |
| loop p99 | 213, 189, 191 | 323\*, 135, 146 |
| small loops' p99 | 173, 176, 175 | 317\*, 126, 130 |
| large loops' p50 | 240, 233, 233 | 199\*, 160, 160 |
| depth-1 clones' p99 | 284, 265, 281 | 1,057\*, 281, 247 |
| server cores | 4.66, 4.04, 4.09 | **4.91\*, 4.24, 4.33** |
| peak heap, MiB | 290, 310, 295 | **2,207\*, 2,250, 1,271** |
| $ an hour | 3.58, 3.62, 3.60 | 2.47\*, 2.50, 2.51 |
| a first push, p50 of 150 | 80.3, 80.3, 79.5 | 80.3, 79.5, 78.7 |
| its p99 | 87, 86, 85 | **106, 113, 104** |
| a cold small clone, p50 of 150 | 35.5, 34.8, 35.2 | **35.9, 35.5, 35.9** |
| its p99 | 38, 37, 38 | **41, 40, 41** |

\* No result: the generator began requests 44 ms late at p99.

**The first version may be better in no figure, and it is in the five in bold.** The two clean runs had a p99 of 135 and 146, where the same build had 161 to 178 beside the release, with another seed on a busier host. So the p99 is not known to better than about 20 ms.

## Did the changes for 400 servers cost one machine anything?

They added timers to every request. bd5a275d is from before them. These runs had `--own-connections`, 20 s and seed 100903.

| | bd5a275d | e153c803 |
|---|---|---|
| loop p50 | 99, 97, 98 | 99, 101, 98 |
| loop p99 | 168, 201, 146 | 169, 168, 152 |
| server cores | 4.53, 4.20, 4.22 | 4.65, 4.53, 4.38 |
| peak heap, MiB | 1,104, 1,139, 1,218 | **2,277, 1,544, 1,330** |
| processor-seconds withheld, in 38 s | 4, 12, 8 | 1, 27, 10 |

The times did not move. Cores rose by 0.1 to 0.3 in each pair, which is as much as runs differ. The heap rose, and that was not traced.
[The last series](loop-beside-two-builds.md) gave a p99 of 136 in runs of 10 s. Neither build repeated that here. The manual gives the series beside the release, which is the worse of the final two.

## The other targets

These are of 11b09eb6, whose code differs from 5a56d854's by one line in the check of a bucket's rules. Loops ran for 10 s, with seed 100911. The host withheld 16 and 27 processor-seconds in the first round, and at most 8 in the others.

| | f9f247db | 11b09eb6 | target |
|---|---|---|---|
| a first push, p50 of 300 | 150, 149, 147 | 80.3, 80.3, 77.9 | 75 **missed** |
| its p99 | 180, 180, 178 | 104, 103, 104 | |
| behind nginx, p50 | 176, 173, 175 | 93.2, 91.4, 92.3 | 85 **missed** |
| a cold small clone, p50 of 300 | 46.0, 46.0, 45.1 | 36.6, 35.9, 35.2 | 34 **missed** |
| behind nginx, p50 | 47.9, 47.4, 47.9 | 48.3, 47.4, 47.9 | 50 met |
| real Git 2.39 beside the load, p50 of 31 to 45 loops | 407\*, 337, 299 | 368\*, 296, 287 | |
| its slowest | 759\*, 383, 379 | 613\*, 360, 348 | |
| the generator in those runs: p50; p99 | 131\*, 122, 116; 270\*, 217, 199 | 106\*, 98, 97; 311\*, 147, 143 | |
| the committer killed: the slowest loop through other servers | | 298, **453**, 296 | 300 **missed** in one run |
| requests that failed, all through the killed server | | 4, 3, 1 | |
| the committer paused for 4 s: the slowest loop through others | | 224, 242, 256 | 300 met |
| the slowest loop through the paused server | | 4,105, 4,232, 4,225 | |
| $ an hour: killed; paused | | 2.73, **3.42**, 2.69; 2.92, 2.52, 2.97 | 3.20 |
| the fast store, with no clones: p50 | | 31.2, 28.2, 28.8 | 28 **missed** |
| its p99; $ an hour | | 79, 76, 70; **6.15, 6.24, 6.21** | |

\* No result: the generator began requests 16 and 52 ms late at p99.

**The loop beside `gc` has no figure.** Three runs with `--event repack --event-after 1ms --duration 10s` were each stopped by the series' time limit after about a minute, before their reports. Such a run waits for `gc` to end, and why these took so long was not looked into.
The runs without `gc` beside them (seed 100922) gave a p50 of 98, 97 and 100, a p99 of 146, 147 and 147, and 5.58, 4.65 and 4.91 cores. `--remote` was not run.

## Commands

    kedge dev --dir LOADED/kedge --servers 8 &      # stopped 25 s after the load
    kedge-lab load --cluster LOADED/kedge/cluster.json --scale reference --seed SEED --commits 10000 --refs 20000
    kedge-lab bench --start KEDGE --scale reference --seed SEED --dir COPY --commits 10000 --refs 20000 --full-clone-every 0 --git-loops 0 --tier reference --warm-up 7s --duration 20s
        # the defaults: --nginx /usr/sbin/nginx      real Git: --git-loops 4      fast: --tier fast --quiet --warm-up 3s
        # faults: --fault kill (or pause) --fault-at 3s --fault-for 4s
    kedge-lab tail --start KEDGE --dir EMPTY --tier reference --dev-arg=--idle-after=2s --count 300 --rate 100 --idle 4s --sample 300
