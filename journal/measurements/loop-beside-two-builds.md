# The loop's targets, beside the last release and the first version

Topic: the log.

2027-01-10. 03936183 ran in turn with f9f247db and 1c945b5, three times each. **With `--own-connections`, every target but the cost is missed,** most by a few per cent. [The trace](loop-traced.md) has the bottlenecks.

One machine of 32 cores, tmpfs, 8 servers, reference rates, views, 100,000 files, 10,000 commits, **20,000 refs (not 2 million), and no full clones**. Runs lasted **10 s,** after 7 of warm-up, so each has one burst and about 2,250 loops.
Each began from a copy of a cluster that had 25 s of upkeep after loading. All were driven by the newest `kedge-lab`. No request failed, no answer was wrong, and no run blamed the generator. Cells are runs 1, 2 and 3.

| `--own-connections` | 1c945b5 | f9f247db | 03936183 | target | bottleneck |
|---|---|---|---|---|---|
| loop p50, ms | 137, 139, 137 | 123, 117, 117 | 95, 97, 94 | 90 **missed** | The floor is 75. Seven requests, three reads and a swap each add about 1 to 4 ms. |
| loop p99 | 185, 180, 215 | 197, 215, 171 | 136, 145, 136 | 135 **missed** | One loop in a hundred is large, and needs a second write. |
| small loops' p99 | 171, 173, 178 | 164, 150, 161 | 123, 136, 123 | | |
| large loops' p50 | 247, 235, 228 | 281, 247, 250 | 160, 163, 163 | | |
| server cores | 4.83, 4.45, 4.42 | 5.75, 4.77, 4.54 | 4.05, 4.24, 3.55 | 2.5 **missed** | Clones take up to 1.6, and the rest is flat. |
| depth-1 clones a second, by chance | 9.6, 8.0, 8.5 | 8.2, 7.7, 8.0 | 7.7, 9.0, 5.9 | | |
| storage requests, $ an hour | 3.61, 3.59, 3.63 | 2.23, 2.34, 2.25 | 2.52, 2.49, 2.51 | 3.20 met | |
| a first push, p50 | 79.5, 81.1, 79.5 | 150, 150, 152 | 79.5, 79.5, 78.7 | 75 **missed** | Five calls in turn take 73. Two are checks of the store. |
| its p99, of 150 | 85, 86, 90 | 176, 195, 176 | **171, 118, 108** | | Not traced. |
| a cold small clone, p50 | 35.2, 35.5, 34.5 | 46.0, 46.5, 45.5 | **35.9, 35.9, 35.2** | 34 **missed** | Three reads in turn take 32. One is a check of the store. |
| its p99, of 150 | 37, 40, 38 | 51, 51, 50 | **41, 41, 38** | | |

**The first version may be better in no figure, and it is in three:** a first push's p99, and a cold clone's p50 and p99, the last two by 0.7 and 3 ms. It made no check of the store.

Of this session's changes to the loop, only [the cold clone's](../decisions/hash-of-a-cold-clone.md) was for speed. The loop's own figures differ from [the last series](loop-of-format-9.md) by no more than its runs do, and those lasted 20 s.

    kedge dev --dir LOADED/kedge --servers 8 &      # stopped 25 s after the load
    kedge-lab load --cluster LOADED/kedge/cluster.json --scale reference --seed 90611 --commits 10000 --refs 20000
    kedge-lab bench --start KEDGE --scale reference --seed 90611 --dir COPY --commits 10000 --refs 20000 --full-clone-every 0 --git-loops 0 --tier reference --warm-up 7s --duration 10s
    kedge-lab tail --start KEDGE --dir EMPTY --tier reference --dev-arg=--idle-after=2s --count 150 --rate 100 --idle 4s --sample 150

## The defaults, real Git and a pause

b24316cf ran in turn with the release, with `--nginx /usr/sbin/nginx` added. The host withheld more than before: 0.4 to 11 processor-seconds in a run. Nothing failed, and no answer was wrong.

| behind nginx | f9f247db | b24316cf | target | bottleneck |
|---|---|---|---|---|
| loop p50, ms | 153*, 145, 137 | 133, 128, 130 | 102 **missed** | The floor is 95, [since the redirect reads](../decisions/redirect-at-once.md). What nginx adds was not traced. |
| loop p99 | 368*, 265, 205 | 233, 169, 195 | 145 **missed** | Small loops' was 217, 163 and 185. |
| server cores | 6.94*, 5.69, 4.92 | 4.87, 4.69, 4.70 | 3 **missed** | As above, with two more reads in a loop. |
| $ an hour | 2.29*, 2.32, 2.33 | 2.93, 2.90, 2.95 | 3.20 met | |
| a first push, p50 | 178, 178, 176 | 95, 95, 95 | 85 **missed** | Six calls in turn take 84. |
| a cold small clone, p50 | 48.8, 49.3, 48.8 | 49.8, 49.3, 48.8 | 50 met | |

| b24316cf alone, with `--own-connections` | | target |
|---|---|---|
| real Git beside the load (`--git-loops 4`, 7 s, 26 to 39 loops): p50; p99 | 323, 314, 327; 449, 382, 361 | |
| the generator in those runs: p50; p99 | 104, 100, 100; 195, 140, 140 | |
| the slowest loop through other servers, with the committer paused for 3 s of 6 | 383, 332, 268* | 300 **missed**, not traced |
| $ an hour in those runs | 3.29, 3.49, 3.50* | |

\* No result: the generator began requests 10 to 12 ms late at p99.

Not run again: the fast store, a killed committer, real Git on the older builds, and 1c945b5 behind nginx.
