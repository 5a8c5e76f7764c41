# Histories for the benchmark: real ones, and generated ones of real shape

Topic: checking.

2027-01-04. This stands.

The benchmark's history was linear: no merges, no new files, old refs that pointed into `main`, and packs made as Git
would have made them. Build 8561528 met its targets on it, and an independent check then found it up to 31 times as
costly as stock Git on real histories. So the lab now takes any real repository, and generates history of real shape.
Times here are from a machine of 32 cores with a load average of 60 to 290.

## One list serves loading and checking

The lab must know what any fetch has to hold, 333 times a second, without the server's Git code. It lists a history's
objects once: each commit after its parents, first parents first, with the trees and blobs that were new in it. All that
an old tip of `main` reaches is then a prefix of the list. So a fetch from far behind needs a range of it, and a push
while loading sends a range, each object as a delta against the version before. Only shallow fetches and `tree:N` walk
trees. A missing object is an error unless the client has it already, which is looked up only then; that covers reverts.

A test asks stock Git for 19 kinds of fetch on three histories, one of them made by hand to be odd. Each answer must
pass, and must fail when an object is taken out that `git rev-list` says the client lacks.

## Agents imitate the history's commits

An agent draws one of the newest 5,000 commits and does the same to the same files: as many bytes inserted, in as many
places. The inserted text is the commit's own, with its letters rotated. Unchanged, it would be in the file already, and
a delta would copy it; rotated, it is new and compresses about as well. Making, packing and checking a commit on Git's
own history takes about 1.2 ms of CPU, and the push averages 1.7 KB. At 250 pushes and 333 reads a second on that
history, with 100,000 old refs, the whole generator used 1.0 core, and no answer was wrong.

## The generated history beside real ones

From `kedge-lab stats --history PATH`, and `kedge-lab stats --seed 1` with `--files 7000 --commits 40000` and with
`--files 100000 --commits 80000 --bulk-mib 256`. Changes are counted in the newest 20,000 commits that are not merges.
Packed sizes are after `git repack -adf`.

| | curl | Django | Git | generated | generated, large tree |
|---|--:|--:|--:|--:|--:|
| commits of the default branch | 39,490 | 34,886 | 81,966 | 40,000 | 80,000 |
| merges, % | 0.1 | 1.7 | 25.9 | 13.2 | 13.2 |
| tags | 225 | 518 | 1,008 | 266 | 533 |
| files a commit: median | 1 | 2 | 1 | 2 | 2 |
| files a commit: mean | 5.0 | 4.8 | 2.7 | 3.5 | 3.6 |
| files a commit: p99 | 53 | 44 | 19 | 30 | 30 |
| of them added, % | 3.4 | 3.8 | 2.9 | 6.9 | 9.3 |
| of them deleted, % | 1.2 | 1.4 | 0.5 | 1.5 | 1.4 |
| of them renamed, % | 0.7 | 0.5 | 2.3 | 1.5 | 1.4 |
| of them in the busiest 1% of changed files, % | 20.8 | 18.9 | 20.7 | 29.2 | 14.0 |
| files at the tip | 4,449 | 7,085 | 4,847 | 7,000 | 100,004 |
| bytes a file: median | 1,462 | 1,536 | 1,757 | 1,856 | 1,895 |
| bytes a file: mean | 4,075 | 6,605 | 9,949 | 4,330 | 4,472 |
| bytes a file: p99 | 51,457 | 71,180 | 86,993 | 40,292 | 38,410 |
| folders above a file: median | 2 | 4 | 2 | 3 | 4 |
| folders above a file: mean | 2.0 | 4.1 | 1.5 | 3.2 | 3.8 |
| folders above a file: p99 | 3 | 8 | 4 | 7 | 8 |
| files a folder: median | 17 | 2 | 3 | 3 | 3 |
| files a folder: mean | 98.9 | 3.4 | 22.2 | 5.5 | 7.8 |
| files a folder: p99 | 2,092 | 25 | 530 | 37 | 75 |
| commits: mean bytes | 575 | 411 | 725 | 650 | 649 |
| commits: mean bytes packed | 412 | 284 | 419 | 367 | 367 |
| commits: deltas, % | 0.2 | 5.1 | 1.5 | 0 | 0 |
| trees a commit | 2.7 | 6.4 | 2.0 | 6.9 | 9.9 |
| trees: mean bytes | 4,153 | 1,043 | 15,359 | 1,926 | 4,609 |
| trees: mean bytes packed | 120 | 86.6 | 215 | 106 | 103 |
| trees: deltas, % | 96.5 | 80.5 | 95.9 | 92.7 | 95.7 |
| trees: mean depth of a delta | 21.0 | 13.5 | 21.8 | 13.1 | 20.4 |
| blobs a commit | 3.6 | 3.3 | 1.9 | 3.3 | 4.1 |
| blobs: mean bytes | 23,467 | 22,163 | 34,067 | 22,602 | 16,032 |
| blobs: mean bytes packed | 415 | 699 | 440 | 984 | 1,393 |
| blobs: deltas, % | 92.6 | 88.5 | 94.2 | 86.8 | 62.9 |
| blobs: mean depth of a delta | 10.0 | 10.6 | 15.4 | 8.0 | 4.6 |
| pack, MB | 88.3 | 167 | 145 | 173 | 572 |
| pack, bytes a commit | 2,232 | 3,164 | 1,701 | 4,329 | 7,154 |

The first version kept too few busy files: the busiest 1% took 7% of the changes, against about 20% in real histories.
It deleted files as often as it drew them, so a busy file soon died. Deletions and renames now draw files evenly.

It still differs. Its text deltas worse, so a commit packs to 4.3 KB against 1.7 to 3.2. It adds files about twice as
often, because the tree must reach its size. Its branches are never merged into each other, its renames change nothing
else, its clocks are never wrong, and it has no folder of thousands of files, as curl and Git have. Use a real history
beside it.

## The full size

`go test ./lab/gen -run NONE -bench FullSize -timeout 0` generates 500,000 commits with 100,000 files and 28 GiB of bulk,
and packs them as for loading: 6.9 million objects and 31.1 GB. It took 835 s of CPU and at most 3.1 GB of memory.
Generating took 493 s of the 808 s in all; with little bulk and a quieter machine it took 298 s. Objects go to a file as
deltas (2 GB), and of the bulk only seeds are kept. A tree of 100,000 files packs to about 100 MB.

The first version took 1.6 ms a commit, and now takes about 0.6. Its top folders grew without limit, and every commit
rewrites those. And reading one old version put its whole chain of deltas in the cache. That pays for a real pack, which
is read against the direction of its deltas, and only there.
