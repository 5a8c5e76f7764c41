# Large reads and upkeep on a small cache

Topic: upkeep.

2027-01-09. Does what a cold server reads grow in proportion to the repository? For a full clone it does. For a whole `gc` it did not, and [that is still open](../bugs/open/gc-outgrows-its-loan.md).

## Method

`kedge-lab load --shape real --seed 7 --files 20000` loaded two histories, and the server was killed as each load ended.

| | small | large |
|---|--:|--:|
| `--commits`, `--refs`, `--bulk-mib` | 60,000, 100,000, 1,200 | 240,000, 400,000, 4,800 |
| stored, MB | 1,555 | 6,208 |
| objects in the largest merge | 1.26 million | 4.99 million |
| `--cache-limit` | 100MiB | 400MiB |

Each row below had a new `kedge serve --memory 1GiB` with an empty disk, which was killed when the answer ended. So upkeep was interrupted each time.
The bucket was `kedge store`, with writes of 30 ms and reads of 10. *Read* is all that it sent, upkeep's reads included.
Each figure is one run, on four cores that other work shared, so the times are rough. The packs were read to their end, but not unpacked.

A far fetch has a commit that is 1,500 levels behind, and a deepening goes from one level to 1,500. That is nearly all of the small history, and a quarter of the large.

## Reads

| MB sent, MB read, seconds to the first byte | small | large |
|---|--:|--:|
| before any `gc`: a depth-1 clone | 28, 39, 0.3 | 28, 47, 0.3 |
| the first megabyte of a full clone | 1, 78, 0.8 | 1, 1,871, 137 |
| then a full clone | 1,385, 2,077, 0.8 | 5,508, 7,141, 38 |
| a far fetch | 1,332, 2,102, 3.5 | 1,392, 2,463, 22 |
| a deepening | 1,346, 2,030, 15 | 1,532, 5,087, 32 |
| after a `gc`: a full clone | 1,387, 1,561, 0.5 | 5,509, 5,912, 0.9 |
| a far fetch | 1,349, 1,821, 3.3 | 1,417, 2,697, 14 |
| a deepening | 1,348, 5,899, 20 | 1,533, 4,710, 20 |

All ended, the slowest in 137 s. The small history's commit graph had kept up with its load, and the large one's [had not](../bugs/open/full-clone-without-a-graph.md).
A deepening reads up to four and a half times what it sends. No server's anonymous memory passed 950 MiB.

## A gc

A first `gc` was killed after 30 or 120 s. The second ended, in 339 and 1,244 s.

| MB read | small | large |
|---|--:|--:|
| the one that was killed | 291 | 1,039 |
| completing the graph | 301 | 1,777 |
| marking | 309 | 7,493 |
| the large merge | 274 | 1,005 |
| carrying the graph over it | 358 | 8,745 |
| three small merges, and the graph over them | | 4,220 |
| the last derived files | | 3,074 |
| the second in all | 1,242 | 26,314 |

So four times the history cost 21 times the reading. Two things were changed for that:

- **A walk borrowed 512 MiB,** but it goes to and fro in whole packs, of up to a gigabyte. It now borrows 2 GiB. Marking the large history after its merge then read 844 MB, where it had read 1,800.
- **Carrying the graph** read about nine times what making it anew did. It is now left out on such a cache. With a cache of 4 GiB, it took 7.5 s for the 1.26 million objects of the small history, where a new layer of 0.28 million took 9.

The large history's packs of trees fit in the new loan, so only a larger one can show that a walk's windows keep it in proportion.

During the large `gc`, 240 depth-1 clones in groups of eight all began within 0.3 s.

## A gc after those changes

An independent check ran it again on build 55783604, with no killed first `gc`, once at each size.

| stored | MB read |
|---|--:|
| 1.55 GB | 628 |
| 6.2 GB, stopped unfinished for want of disk | at least 7,284 |
| of that, the graph, the first merge and marking | about 3,584 |
| of that, the large merge | about 3,700 |

So four times the history cost at least 11.6 times the reading. The merge's check of the later packs had read 2,960 MB, and was still reading.
It [had no loan of disk, nor had several other steps](../bugs/fixed/steps-of-upkeep-without-a-loan.md). Neither size has been run since that was fixed.

## In miniature

These are of `readingsOfGC` in `maintain`'s tests, after that fix: one process, three packs, and a cache of a fifteenth. Each pack has a delta on every file of the one before, in another order.

| files | MB stored | loan | MB read | times over |
|--:|--:|---|--:|--:|
| 1,000 | 5.4 | all of it | 7.0 | 1.3 |
| 2,000 | 10.7 | all of it | 16.7 | 1.6 |
| 4,000 | 21.5 | all of it | 104 to 105 | 4.9 |
| 8,000 | 42.9 | all of it | 209 | 4.9 |
| 16,000 | 85.9 | all of it | 317 | 3.7 |
| 4,000 | 21.5 | 7 MiB | 854 to 1,479 | 40 to 69 |

The rows of 1,000 and 4,000 files are of three or four runs, and the others of one. The step up after 2,000 files was not traced.

## Beyond the loan

A build for this purpose had packs, loans and windows of a 64th of their size, and blocks of a 16th, and noted the step for which each block was read.
Its history had 24,000 commits of 2,000 files, 93,000 refs and 479 MB: a 64th of the customer's bytes, with three times that share of commits.
The server was cold, with `--cache-limit 32MiB` and `GOMAXPROCS=16`. Sixty refs were deleted first, so that `gc` had garbage to drop. Each figure is one run.

Before any change, `gc` read 6,548 MB, most of it for the graph and for marking. That led to [several fixes](../bugs/fixed/upkeep-reads-out-of-order.md).
After them, `gc` read 3,691 MB and `verify` 2,498. A full clone read 496 MB to send 387, and a far fetch 138 to send 96.

These are of the usual sizes, on a cold server with `--memory 1GiB`, a store with no latency, and four overloaded cores. Each is one run, and *read* includes upkeep's reads.

| stored, cache | | MB sent | MB read | seconds |
|---|---|--:|--:|--:|
| 1.5 GB, 100 MiB | a `gc`, interrupted as it made its last derived files | | 1,364 | 450 |
| | then a full clone | 1,411 | 2,111 | 60 |
| | a far fetch | 1,348 | 1,867 | 26 |
| | a second `gc`, which ended | | 721 | 78 |
| 2.9 GB of 4.9 million objects, 200 MiB | a full clone with no graph, for which upkeep read over half | 2,433 | 9,695 | 473 |
| | then a `gc`, **stopped unfinished** in its large merge, for want of time | | 2,307 | 1,500 |

The last two rows lack the shared loan, the bound on forward deltas and the fix for blocks in memory. No client was without a byte for over 2.3 s. The history of 6.2 GB was not run again.
