# Upkeep plans every pack by the cache, and leaves what does not fit

Topic: upkeep.

2027-01-10.

## The problem

With a cache of a tenth of the repository, `gc` should read it at most three times and stay within `--cache-limit`. [It did neither](../bugs/open/gc-outgrows-its-loan.md).
A build that noted the caller of each missed block showed where the bytes went:

- A segment had 256 MiB whatever the cache. Its draft took all the disk, and it then read its inputs nine times: for commits, trees and files, to write, to write again since its tables had spilled, and to check.
- Folds of 50 MB searched for deltas side by side, along chains through all the older packs.
- A collection could not cut a pack, and each draft was copied whole to be given its graph.

## What was chosen

| change | rule |
|---|---|
| Merges, folds and a collection's packs | An eighth of the cache, and at least 32 MiB. That floor was 128 MiB, and folds had up to 512. |
| Segments | A quarter of the cache. So from 1 GiB on nothing changes. |
| A pack that a collection cannot hold | It is cut: its files in pieces, and last its trees and commits. Each piece needs only earlier ones, so no rule of the log changes. Each is logged before the next is made. |
| Work that only saves cost | A seal, a trim, a search or a graph leaves a pack of over two thirds of the cache. No push to that server could have made one. |
| Searches for deltas | If the repository outgrows the cache and its overflow in memory, only runs of a 64th of those are searched. The others are copied. |
| Overflow into memory | Where that has more room than the disk, blocks stay for as long as any is in use. They left after a second or two, which is less than one pass over a history. |
| The graph | The draft gives back its disk as it is copied. So does one that has failed, or was split. |

| option | why not |
|---|---|
| Keep a draft in the bucket | By argument: it is read to be checked, for its graph, for its sums and to be uploaded, which alone is over three times. |
| Keep it in memory | By argument: with `--memory 1GiB`, there is less to spare than one segment. |
| Seal a large pack in small segments | By argument: Git's order spreads each commit's files over the pack, so each segment would read all of it. |
| Read single entries, and not blocks | By argument: it would save bytes, and no request. |

## Measurements

Real programs at default sizes, with `--memory 1GiB`, a store with no latency, and four shared cores. A server with a large cache made each repository, and `gc` ran on a cold one with a tenth.
Each figure is one run. *Read* is all that the store sent, and the folder was sampled five times a second.

| MiB | limit | read before | after | folder before | after |
|---|--:|--:|--:|--:|--:|
| Go's history with its pull requests, 699, less 776 refs | 74 | 1,029 | 1,325 | 422 | 92 |
| Generated, 1,550, whose server was killed as its load ended, with about 2,200 in packs | 155 | 14,312 | 4,792 | 558 | 163 |

Git's history in one push, of 337 MiB, whose server was killed at once, had a limit of 33, and the folder reached 28. Its pack is left as it is, with no graph, so each `gc` reads its trees.
That read 1,900 to 2,010 MiB. The lasting overflow, which the table lacks, took it to 1,162, and to 546 with `--memory 4GiB`.

The table's first is within the 96 MiB that scratch files always have. With only the smaller packs and without the rule for searches, the second had read 55,000 MiB when it was stopped.

## What it costs

To cut a pack reads its index more often, and a graph names the files of the other pieces by id. A cache of under 1 GiB makes more packs, and more segments that each have their own bases.
If every server's cache is smaller than a pack that an earlier one took, that history gets no segments and no graph, so its clones begin later.
