# The monorepo at three sizes, and on two real histories

Topic: upkeep.

2027-01-10. This follows [the run at 30 GB](segments-at-30-gb.md), and has its commands and conditions. Each read and each `gc` has a new server of 4 cores with `--memory 2560MiB`, on the stand-in with S3's latency and limits.
All are single runs. **30 GB was not loaded again,** for want of time on the machine. The build is 93c3b18d, which has [no loans of disk](../decisions/fitting-the-machine.md). It had two changes that were then undone; see below.

## Three fifths

300,000 commits, 15,600 MiB of large blobs and 1.2 million refs, with a cache of 1,840 MiB, on an idle machine of 32 cores. The loading server was killed at the end of the import, in the midst of its upkeep.
So was each server that was read from. These answers were not checked.

| first byte s / all s; MB read | just loaded | from the start of `gc` | after it |
|---|---|---|---|
| push and fetch (all s; MB read) | **1.07; 42** | **0.60; 40** | **0.66; 39** |
| depth-1, 112 MB sent | 0.92 / 4.7; 453 | 0.56 / 3.8; 155 | 0.59 / 4.4; 155 |
| 3,400 behind, 194 MB | 0.51 / 1.5; 243 | 0.59 / 1.6; 243 | 0.57 / 1.8; 243 |
| blobless, 435 MB | 0.39 / 1.2; 472 | 0.45 / 1.3; 472 | 0.45 / 1.4; 471 |
| full, 17,197 MB | 0.40 / 28.9; 17,230 | 0.43 / 31.5; 17,230 | 0.43 / 30.1; 17,230 |
| its MB/s | **596** | **546** | **572** |

That first `gc` took **330 s** and read **5,800 MB.** Its folder peaked at 1,688 MB, of 1,929 that were allowed. The lab now counts the temporary files too.

| | a fifth | three fifths | all |
|---|--:|--:|--:|
| loading, s | 190 | 525 | 870 |
| a full clone's first byte, s | 0.27 | 0.43 | 0.42 |
| a blobless clone's MB | 125–156 | 435 | 655 |
| a first push and fetch, MB read | 28 | 39 | 83 |
| the first `gc`: s; MB read | 248; 2,163 | 330; 5,800 | 292; 7,231 |

Apart from the fifth's loading, the outer columns are of the earlier run, with loans. Memory was not compared.

## The loop beside other work

The fifth, on four servers of 4 cores with caches of 3,070 MiB and no TLS: 150 pushes and 150 reads a second for 20 s, with `--quiet`. The larger history was being loaded on other cores. Nothing failed.

| loop p50; p99, ms | first run | second |
|---|---|---|
| alone | 117; 182 | 116; 180 |
| beside four full clones of 100 MB/s, one from each server | 118; 182 | 118; 187 |
| beside one `gc` after another | 117; 185 | 116; 195 |
| beside the first `gc` after the import, on cold servers | 124; 215 | |

## Real histories

With a cache of 1 GiB, on a busy machine. Go's came by `kedge import`. Django's is mostly source, and stock Git pushed it in 23 slices of `main`, with the branches and pull requests of the same dates after each.

| first byte, s: full; blobless; 3,400 behind | Go: 152,522 commits, 8,335 refs | Django: 101,030 commits, 30,421 refs |
|---|---|---|
| just loaded, with the server killed | 0.17; 0.16; 0.26 | 0.21; 0.20; 0.27 |
| after a `gc` whose server was killed at 15 s | 0.18; 0.18; 0.26 | 0.20; 0.18; 0.27 |
| during another | 0.18; 0.18; 0.26 | 0.20; 0.21; 0.26 |
| after it | 0.19; 0.18; 0.24 | 0.20; 0.22; 0.29 |
| a full clone of the default branch: MB sent; read | 327; 329 | 130; 134 |
| `git clone --mirror`, and `git fsck` | sound; 1,014,146 objects, as in the source | sound; 910,114, as in the source |

The second `gc` found nothing left to do in either. So the first may have been waiting for clones when it was killed, and those two rows test little. Django's load took 39 minutes, mostly in the client, so upkeep was never behind.

## What was tried

On 100,000 commits and 400,000 refs with 500 MiB of large blobs, a cache of 614 MiB and an overloaded machine, so only the counts mean much.

| the first `gc` | processor s | MB read | folder, MiB |
|---|--:|--:|--:|
| with no loans | 416 | 5,341 | 555 |
| of which graphs for the 31 packs of old refs | 156 | 3,244 | |
| of which searching three segments for deltas, on one core | 227 | 1,564 | |
| with one copy of the bases for four graphs, and no search of over 128 MiB | 219 | 3,038 | 538 |
| of which graphs | 139 | 2,571 | |
| of which the snapshot pack and path filters, on one core | 57 | 141 | |

- **A `gc` leaves more than 128 MiB of unsearched segments to the primary,** where it left 512. That stays. A repository whose pushes never stop now keeps such segments unsearched.
- **Path filters are made on up to 8 cores.** That stays, and was not timed by itself.
- **One copy of the bases for four graphs** (a96b4270) was undone in 36f2d613. On a test's small cache the step read 13 times over, where it had read 5. The 330 s above had it.
- **Hashing a clone's bytes while they are sent** (a96b4270) gained nothing, and was undone. In turn, on the fifth: 644, 664 and 620 MB/s without, and 627, 637 and 600 with.

With 190,000 of those refs deleted, `gc` took 60 s and read 2,430 MB, but its folder reached **1,060 MiB.** A server with no limit had first merged the packs, and a pack is on the disk twice while it gets its graph.

## The targets

| | target | measured | |
|---|---|---|---|
| a full or blobless clone, or a far fetch: first byte | 1 s | 0.16 to 0.59 s, in every state above | met |
| a full clone's speed | 800 MB/s | 546 to 664 | **missed** |
| bytes read for each one sent | 1.1 | 1.002; 1.03 for Django | met |
| a depth-1 clone's first byte | 1 s | 0.56 to 0.92 s | met; the distance of `main` from its snapshot pack was not set |
| a first push and fetch | 0.5 s; 30 MB | 0.60 to 1.07 s; 39 to 42 MB | **missed** |
| `gc` with no garbage | 3 minutes; 2 GB | 44 s and 1.6 GB at 30 GB, with loans; the first after an import 330 s and 5.8 GB | met, but **missed** for the first |
| `gc` with half of the refs deleted | 10 minutes | 184 s at 30 GB, with loans; 60 s at 1.7 GB, without | met, for old refs and not a day's pushes |
| the loop's p99 beside `gc`, or four full clones | 1.25 times | 1.02 to 1.19; 1.00 to 1.04 | met, on the fifth |
| the cache folder | never above the limit | 0.87 of it at three fifths; 1.7 times a limit of 614 MiB | met, unless one pack outgrows the cache |

The bottlenecks of the misses:

- **A first push** must learn which of its objects are stored, so it reads the filter of every pack. Those grow with the objects, and were 7 MB of 27 at 100,000 commits. Its time was about 25 reads in turn there:
  the state, the refs, the tails in two steps, and then a bucket, a row and an entry for each object in a chain. That trace was of the earlier snapshot pack. None was taken at a larger size, so the rest of the 83 MB is not explained.
- **The first `gc`** does the upkeep that the import has outrun. Each push of 10,000 old refs has no graph, and to add one is to read the pack and its bases and to write it again: 4.5 GB were written at 30 GB.
  Only a graph that is made with the push would end that. It would make large pushes slower and need more disk for them, and was not built.
- **A full clone** ([this was wrong](../decisions/reads-of-ci.md#a-full-clone)): it is not the hash. We now suspect the reads that may be on their way, and have not tested that. With this memory they are 13 of 2 MiB, and each takes at least 33 ms. That allows 820 MB/s, if none were ever late.
