# What the first fixes of format 10 cost the loop

Topic: the log.

2027-01-10. a256941c ran in turn with the release, 81d06a91, three times each, on one machine of 32 cores that ran nothing else. **The loop's times did not change. Storage requests rose by 4%,** which fits [the look for each record](../decisions/looking-after-the-swap.md).

    kedge-lab bench --start bin/kedge --scale reference --seed 110101 --dir DIR --commits 10000 --refs 20000 --git-loops 0 \
        --full-clone-every 0 --tier reference --warm-up 15s --duration 20s

Each run loaded a new cluster of eight servers in tmpfs, with `--own-connections`, and was driven by its own build's `kedge-lab`. Nothing failed, and no answer was wrong.

| | 81d06a91 | a256941c |
|---|---|---|
| loop p50, ms | 96, 97, 96 | 96, 96, 97 |
| loop p99, ms | 149, 135, 139 | 146, 135, 132 |
| server cores | 4.37, 4.40, 4.25 | 4.11, 4.22, 4.46 |
| peak heap, MiB | 1,399, 1,185, 1,906 | 1,780, 2,265, 1,115 |
| storage requests a second | 926, 911, 911 | 951, 956, 944 |
| $ an hour | 2.51, 2.47, 2.48 | 2.55, 2.54, 2.52 |

The loop pushes to one repository that exists, so it does not show these costs, which were counted and not timed: one more write in series for a first push, a creation or a fork, and one more read for an LFS upload. The defaults behind nginx were not run.
