# The loop of format 9, beside the last release

Topic: the log.

2027-01-10. be680f3f ran in turn with f9f247db. **Every target of speed is missed.** Its [redirect](../decisions/redirect-at-once.md) did not yet read again, so the figures behind nginx flatter later builds by about one read. The first version, 1c945b5, was not run.

One quiet machine of 32 cores, tmpfs, 8 servers, reference rates, views, 100,000 files, 10,000 commits, **20,000 refs (not 2 million), no full clones**; 20 s after 7 s of warm-up.
Three runs each, in turn, both driven by be680f3f's kedge-lab. Each run starts from a copy of a cluster that had 30 s of upkeep after loading. No request failed and no answer was wrong in any run.
The host withheld 1.4-7.0 processor-s in runs of 100-156 s (0.07 cores at most). Cells are runs 1, 2, 3.

| `--own-connections` | f9f247db | be680f3f | target |
|---|---|---|---|
| loop p50 | 122.0, 119.6, 117.2 | 96.1, 96.1, 97.0 | 90 missed |
| loop p99 | 212.9, 226.0, 179.8 | 148.8, 148.8, 147.4 | 135 missed |
| small p99 | 169.4, 166.0, 153.3 | 126.9, 123.2, 125.7 | |
| large p50 | 301.6, 252.2, 252.2 | 172.8, 164.4, 171.1 | |
| server cores | 5.53, 5.05, 4.73 | 4.18, 4.10, 4.29 | 2.5 missed |
| storage requests/s | 838, 842, 825 | 922, 925, 930 | |
| $ an hour | 2.30, 2.34, 2.32 | 2.50, 2.51, 2.51 | 3.20 met |
| first push p50 | 148.8, 148.8, 150.3 | 80.3, 79.5, 78.7 | 75 missed |
| first push p99 | 178, 182, 175 | 116, 114, 101 | |
| cold small clone p50 | 46.0, 45.5, 46.5 | 46.5, 45.5, 45.5 | 34 missed, unchanged |

| defaults behind nginx | f9f247db | be680f3f | target |
|---|---|---|---|
| loop p50 | 134.7, 137.4, 138.8 | 114.9*, 112.6, 113.8 | 102 missed |
| loop p99 | 198.6, 194.7, 239.9 | 176.3*, 156.4, 159.6 | 145 missed |
| small p99 | 181.6, 181.6, 221.6 | 161.2*, 148.8, 151.8 | |
| large p50 | 267.7, 265.0, 270.4 | 187.1*, 183.4, 179.8 | |
| server cores (without nginx's) | 4.79, 5.02, 5.13 | 4.55*, 4.16, 4.25 | 3 missed |
| storage requests/s | 841, 863, 793 | 1131*, 1122, 1108 | |
| $ an hour | 2.33, 2.36, 2.26 | 2.81*, 2.79, 2.76 | 3.20 met |
| first push p50 | 172.8, 172.8, 172.8 | 92.3, 91.4, 91.4 | 85 missed |
| first push p99 | 203, 209, 203 | 117, 128, 121 | |
| cold small clone p50 | 46.5, 46.5, 46.5 | **57.8, 57.8, 57.8** | 50 missed, and **11 ms worse than the release** |

\* No result: the report blames the generator ("7 clones waited for its memory"). Every other loop run says limit=none.

be680f3f alone, `--own-connections`, 10 s after 3 s:
- Fast store, `--quiet` (no clones): p50 29.4, 28.2, 30.0 (target 28, missed); p99 74.2, 69.2, 58.4; small p99 51.8, 48.3, 46.0; cores 4.00, 3.46, 3.64; **$6.19, 6.28, 6.05 an hour** (over 3.20, if that binds this store).
- Real Git 2.39 beside the reference load (35, 31, 49 loops): p50 310.8, 301.6, 323.4; p99 390, 350, 383. The generator in those runs: p50 98.0, 98.0, 101.0; p99 147.4, 140.2, 156.4.

Commands (`--nginx /usr/sbin/nginx` is added for the defaults; DIR is a new copy of LOADED for each bench, and empty for each tail):

    kedge dev --dir LOADED/kedge --servers 8 &      # stopped 30 s after the load
    kedge-lab load --cluster LOADED/kedge/cluster.json --scale reference --seed 90417 --commits 10000 --refs 20000
    kedge-lab bench --start bin/kedge --scale reference --seed 90417 --dir DIR --commits 10000 --refs 20000 --full-clone-every 0 --git-loops 0 --tier reference --warm-up 7s --duration 20s
        # fast: --tier fast --quiet --warm-up 3s --duration 10s;  real Git: --git-loops 4 --warm-up 3s --duration 10s
    kedge-lab tail --start bin/kedge --dir DIR --tier reference --dev-arg=--idle-after=2s --count 200 --rate 100 --idle 5s --sample 200

## Behind nginx, once the redirect read again

This is 0e34ce33. The same commands with seed 90533; three runs in a row, not in turn with the release. Nothing failed.

| | run 1 | run 2* | run 3* | f9f247db's median | target |
|---|--:|--:|--:|--:|---|
| loop p50 | 126.9 | 128.2 | 128.2 | 137.4 | 102 missed |
| loop p99 | 185.2 | 194.7 | 190.9 | 198.6 (194.7-239.9) | 145 missed |
| small p99 | 178.0 | 179.8 | 185.2 | 181.6 | |
| large p50 | 192.8 | 198.6 | 198.6 | 267.7 | |
| server cores | 4.51 | 4.66 | 4.49 | 5.02 | 3 missed |
| storage requests/s; $ an hour | 1,221; 2.92 | 1,243; 2.95 | 1,218; 2.92 | 841; 2.33 | 3.20 met |

\* No result: the report blames the generator (4 and 3 clones waited for its memory). With one valid run, no gain at p99 is shown for the defaults.
First pushes behind nginx were not measured again; the 91 above is from before that change. `--own-connections` was not measured again either. The comparison with 1c945b5 was not run.

## The bottlenecks

- Each listing takes 3.5 ms beyond its read, and a commit 5 beyond its floor. Neither was traced further.
- Large pushes still decide the p99.
- Clones alone need 0.9 cores, and waking Go's threads takes about 0.8. [The rest is flat.](../decisions/fewer-wake-ups.md)
- A cold clone behind nginx waits for one more read than before, since Git's first answer now names the repository's hash.

## Not built

The POST's read is not hidden behind the previous swap, and there is no one `Origin` yet. A fetch's use of its listing's read, direct reads and the other steps were timed only together.
