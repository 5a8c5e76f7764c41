# What all the fixes of format 10 cost

Topic: the log.

2027-01-11. b790c8b0, which has the last change of code, ran in turn with the release, 81d06a91, on one machine of 32 cores that ran nothing else.
**The loop's times did not change. Storage requests rose by 1 to 2%, and the peak heap by about 40%.** The heap was not traced.

    kedge-lab bench --start bin/kedge --scale reference --seed SEED --dir DIR --commits 10000 --refs 20000 --git-loops 0 \
        --full-clone-every 0 --tier reference --warm-up 15s --duration 20s

Each run loaded a new cluster of eight servers in tmpfs, and was driven by its own build's `kedge-lab`. Nothing failed, and no answer was wrong.

| with `--own-connections`, seed 110111 | 81d06a91 | b790c8b0 |
|---|---|---|
| loop p50, ms | 98, 101, 96 | 102, 94, 97 |
| loop p99, ms | 155, 160, 158 | 197, 128, 145 |
| server cores | 4.56, 4.38, 4.33 | 4.66, 3.94, 4.58 |
| peak heap, MiB | 915, 2,123, 951 | 2,162, 1,376, 1,379 |
| storage requests a second | 915, 889, 940 | 935, 948, 931 |
| $ an hour | 2.47, 2.44, 2.53 | 2.50, 2.54, 2.50 |

The host withheld processors in the release's first two runs, and in the new build's first: 39 to 57 s in each, against 3 at most in the others.

| with the defaults and no proxy, seed 110112 | 81d06a91 | b790c8b0 |
|---|---|---|
| loop p50, ms | 123, 121, 122 | 121, 121, 122 |
| loop p99, ms | 175, 169, 161 | 164, 164, 169 |
| server cores | 4.68, 4.34, 4.36 | 4.53, 4.40, 4.68 |
| peak heap, MiB | 2,069, 1,906, 1,967 | 3,037, 2,782, 2,591 |
| storage requests a second | 1,237, 1,222, 1,248 | 1,253, 1,256, 1,244 |
| $ an hour | 2.96, 2.93, 2.96 | 2.98, 2.97, 2.97 |

Those runs add `--dev-arg=--no-own-connections`. [Earlier runs](what-format-10-costs.md) put the rise in requests at 4%, and name the costs that this loop does not show.

## The merge queue

`TestMeasureAQueue` gave a queue 50 changes a second for 30 s, beside an agent that withdraws one every 2 s. 4ab82d53 and b790c8b0 took turns, three times each.
Every run landed 1,484 of 1,500, which is all that should land, with 1.04 runs of CI for each change. A change waited 21.3 s, and 51 to 52 s at p99.
