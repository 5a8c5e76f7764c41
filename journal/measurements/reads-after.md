# Each kind of read against stock Git, and what was done about the misses

Topic: refs and objects.

2027-01-05. This stands. It replaces the figures of [the commit graph](../decisions/commit-graph.md) and [the snapshot pack](../decisions/snapshot-pack.md), the
way in which the latter was sent, and the hashes of [the changed-path filters](../decisions/filters.md).

The targets are stock Git's CPU and 1.15 times its bytes, and for a depth-1 clone 0.2 and 1.05. [A later entry](../decisions/far-fetches.md) says how the misses of far fetches and of restarts were closed.

## What is missed

- **A first deepening of a tree of 100,000 files can take 1.07 times stock's CPU.** Five restarts gave 0.74 to 1.19, and two other runs 0.97 and 1.34. It marks the client's whole tree, and
  [the design that avoided that](../decisions/far-fetches.md#a-design-that-lost) cost too many bytes.
- **Flask's first depth-1 clone is at the target, and not clear of it.** The medians are 0.15 to 0.18, but one restart of three gave 0.22 to 0.26 in each load. That was each load's first restart with the new build, which may still have hashed. One
  restart of Flask's fetch from 10,000 behind gave 1.07.
- **The history of `Makefile` in pages of 100** takes about 500 ms. Each of the 33 pages waits 10 ms for a read of the index, and we kept that, since it is what makes a page fresh and checks access. `git log` took 391 ms with its own filters on a quieter day, and
  630 to 880 beside these runs, on the lab's stock repository.
- **The 500,000 generated commits** were measured in only one arrival, and for three kinds of read.
- **Two deepenings sent 1.46 and 1.89 times stock's bytes on earlier builds,** one of curl pushed singly and one of a generated history through the API. We still do not know why the first did. New loads of both kinds sent 0.97 and 1.06.
- **The code grew.** See [caches](#caches).

## The figures

    kedge-lab reads --start KEDGE --dev-arg=--retain=2m --dir DIR --seed 1 --refs 0 --settle 25s --arrival ARRIVAL --history PATH
    kedge-lab reads ... --files 100000 --commits COMMITS --bulk-mib 0

Each cell is a multiple of stock Git 2.39's figure: **CPU the first time after a restart / CPU later / bytes.** Misses are bold. A first figure is the median of three restarts, by the server process's own clock.
The build is 2e9aee6, on a machine whose load average was 40 to 150. The lab checked every answer. "Singly" is pushed a commit at a time. The generated histories have 100,000 files.

| | full | single-branch | behind-1000 | behind-10000 | deepen-50 | unshallow | shallow-since | depth-1 | blob:none |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Git, imported | 0.51 / 0.41 / 0.81 | 0.26 / 0.21 / 0.86 | 0.15 / 0.11 / 0.51 | 0.17 / 0.14 / 0.81 | 0.30 / 0.03 / 0.78 | 0.12 / 0.06 / 0.84 | 0.30 / 0.03 / 0.94 | 0.02 / 0.01 / 0.95 | 0.57 / 0.44 / 0.83 |
| Git, singly | 0.59 / 0.44 / 0.81 | 0.28 / 0.22 / 0.86 | 0.15 / 0.11 / 0.50 | 0.18 / 0.12 / 0.81 | 0.31 / 0.03 / 0.79 | 0.14 / 0.07 / 0.83 | 0.38 / 0.03 / 0.97 | 0.03 / 0.01 / 0.95 | 0.55 / 0.37 / 0.81 |
| Git, API | 0.58 / 0.47 / 0.89 | 0.62 / 0.43 / 0.89 | 0.75 / 0.38 / 0.63 | 0.73 / 0.50 / 0.87 | 0.53 / 0.14 / 0.94 | 0.18 / 0.06 / 0.86 | 0.28 / 0.04 / 0.97 | 0.05 / 0.02 / 0.95 | 0.69 / 0.55 / 0.75 |
| Django, imported | 0.39 / 0.28 / 0.79 | 0.03 / 0.03 / 0.75 | 0.13 / 0.08 / 0.58 | 0.06 / 0.05 / 0.77 | 0.29 / 0.12 / 0.43 | 0.09 / 0.04 / 0.74 | 0.08 / 0.03 / 0.89 | 0.02 / 0.01 / 0.91 | 0.17 / 0.15 / 0.90 |
| Django, singly | 0.37 / 0.31 / 0.73 | 0.03 / 0.02 / 0.70 | 0.14 / 0.07 / 0.60 | 0.06 / 0.04 / 0.69 | 0.27 / 0.08 / 0.43 | 0.11 / 0.03 / 0.66 | 0.07 / 0.03 / 0.90 | 0.03 / 0.01 / 0.92 | 0.18 / 0.14 / 0.89 |
| Django, API | 0.50 / 0.39 / 0.72 | 0.49 / 0.43 / 0.72 | 0.54 / 0.28 / 0.66 | 0.59 / 0.45 / 0.73 | 0.27 / 0.10 / 0.38 | 0.29 / 0.08 / 0.67 | 0.10 / 0.04 / 0.89 | 0.03 / 0.01 / 0.92 | 0.72 / 0.63 / 0.90 |
| curl, imported | 0.47 / 0.39 / 0.67 | 0.32 / 0.26 / 0.67 | 0.36 / 0.26 / 0.84 | 0.50 / 0.37 / 0.85 | 0.21 / 0.08 / 0.97 | 0.20 / 0.10 / 0.63 | 0.10 / 0.04 / 0.89 | 0.03 / 0.01 / 0.83 | 0.54 / 0.51 / 0.91 |
| curl, singly | 0.56 / 0.42 / 0.66 | 0.37 / 0.30 / 0.66 | 0.49 / 0.24 / 0.85 | 0.47 / 0.31 / 0.81 | 0.32 / 0.10 / 0.97 | 0.19 / 0.06 / 0.62 | 0.11 / 0.03 / 0.88 | 0.04 / 0.01 / 0.83 | 0.67 / 0.41 / 0.90 |
| curl, API | 0.50 / 0.39 / 0.62 | 0.47 / 0.38 / 0.62 | 0.66 / 0.37 / 0.84 | 0.58 / 0.52 / 0.80 | 0.51 / 0.10 / 1.00 | 0.23 / 0.10 / 0.58 | 0.20 / 0.04 / 0.87 | 0.03 / 0.01 / 0.83 | 0.88 / 0.64 / 0.87 |
| Flask, imported | 0.65 / 0.48 / 0.97 | 0.46 / 0.33 / 0.97 | 0.63 / 0.34 / 1.00 | 0.80 / 0.51 / 0.97 | 0.74 / 0.13 / 1.09 | 0.26 / 0.13 / 0.97 | 0.51 / 0.12 / 0.97 | 0.15 / 0.05 / 1.00 | 0.66 / 0.38 / 0.95 |
| Flask, singly | 0.55 / 0.36 / 0.94 | 0.55 / 0.32 / 0.94 | 0.66 / 0.35 / 0.94 | 0.79 / 0.55 / 0.94 | 0.75 / 0.13 / 1.09 | 0.30 / 0.12 / 0.93 | 0.46 / 0.11 / 0.97 | 0.17 / 0.05 / 0.99 | 0.66 / 0.42 / 0.95 |
| Flask, API | 0.62 / 0.33 / 0.92 | 0.55 / 0.39 / 0.92 | 0.84 / 0.40 / 0.90 | 0.74 / 0.48 / 0.92 | 0.64 / 0.11 / 0.94 | 0.33 / 0.13 / 0.90 | 0.93 / 0.17 / 0.90 | 0.18 / 0.06 / 0.99 | 0.64 / 0.40 / 0.89 |
| 60,000 generated, pushed |  |  | 0.84 / 0.54 / 0.98 | 0.83 / 0.64 / 1.02 | 0.44 / 0.17 / 0.98 |  |  | 0.01 / 0.01 / 1.02 |  |
| 10,000 generated, API |  |  | 0.58 / 0.35 / 1.09 |  | **1.07** / 0.46 / 1.06 |  |  |  |  |
| 500,000 generated, pushed\* |  |  | 0.43 / 0.20 / 0.75 | 0.58 / 0.41 / 0.75 | 0.47 / 0.20 / 0.97 |  |  |  |  |

\* Build 9eb2aae. An earlier build had loaded and merged it. Its two layers, of 50 MB, then took 3 minutes of CPU. To save time we left out the changed-path filters, which no fetch uses, and which come first and had not ended after 4 minutes.
Imported, and on the build before forward deltas, its first fetches had taken 4.5 and 6.6 times stock's CPU.

The histories were loaded by builds of the same morning. Where those had no forward deltas, the graph's layers were made again before measuring. curl through the API was cut short at 38,400 commits. Empty cells were not measured.
The restarts were clean stops.

Before [that later entry](../decisions/far-fetches.md), the worst first figures on real histories were 3.17 from 1,000 behind, 1.56 from 10,000, 1.26 for a deepening, 1.20 for a blobless clone and 0.37 for a depth-1 clone. Those were single samples, counted in steps of 10 ms
by a request for the metrics that itself took time, so a little of the gain on small reads is the better meter's: it gave 0.23 for Flask's depth-1 clone on the old build.

The bucket of an import, derived files included, was 0.94 (curl), 1.07 (Django) and 1.10 (Git) times stock's pack. Forward deltas add about 0.02.

## Bounds on new deltas, which prepared ones replaced

These were tried on 93,000 generated commits, where stock takes 0.13 s and 4.4 MB from 1,000 behind, and 0.37 s and 38 MB from 10,000. About 0.3 s of each first figure is the restart.

| design | 1,000 behind: ms, first and later; MB | 10,000 behind |
|---|--:|--:|
| as it was: eight of the client's commits are gone through for each that it is sent | 468, 72; 3.35 | 876, 355; 27.7 |
| **one for each** | 482, 54; 3.16 | 741, 268; 27.5 |
| and small deltas are not compressed | 469, 61; 3.17 | 827, 241; 27.6 |
| one for each, and no new delta for an object under 4 KiB | 425, 41; 4.17 | 546, 209; 29.5 |
| the same under 16 KB, with chains of any length | 386, 35; 5.39 | 604, 210; 29.5 |
| no new deltas for whole objects | 347, 45; 5.56 | 543, 198; 29.8 |

A bound of 4 KiB cost curl 1.13 times stock's bytes, so it was 2 KiB. No bound brought a first fetch under stock's CPU.

## Deepening

Flask's sent 1.29 times stock's bytes, and now 1.09. Merges had left a lock file's versions as deltas on unlike ones.

| design | Flask, KB | generated through the API, KB |
|---|--:|--:|
| stock | 564 | 97 |
| as it was | 738 | |
| a stored delta of 8 KiB is compared with one on the nearest version | 676 | |
| with one on whichever of the eight nearest is most alike in size | 622 | 273 |
| so is one of an eighth of its object, which is often a delta on another file | 622 | 165 |
| a whole object may rest on a version that was just sent, and not only on the client's | 622 | 115 |
| and names that base by its offset | | 110 |

Doing this for `--unshallow` too saved 6% of the bytes on Git's history, and nearly trebled the CPU. So it is done only where history is cut.

## The history of a file

A filter could only rule a commit out, so each of the others had its trees rebuilt and compared: half of a first request, and mostly page faults. A longer hash would settle it, but
anyone can make two paths collide in 64 bits, and 128 would have made the file several times as large. So a file now numbers its paths, and a row lists numbers, each with a bit
for "the second parent has the same". Only the commits at which the walk stops are read, and no tree is. The file for Git's history grew from 4.0 MB to 4.5.

| all 3,274 commits of `Makefile`, `GET commits?path=Makefile&limit=N` | first after a restart | later |
|---|--:|--:|
| before, ms of CPU, N = 100 | 987 | 178 |
| now | 312 | 132 |
| now, ms of waiting, N = 100 | 605 | 472 |
| now, ms of waiting, N = 1,000 | 256 | 129 |

`git log` with a commit graph took 391 ms with its own filters, and 520 without.

A third of a later page's CPU was then binary searches, each step of which copied and checked a block. A search now starts where the id should be. Beside the old build on a busy machine, all pages of 100 went from 190 ms of CPU to 140.

## Damage after a checksum

Derived files were checked where they lay, and used afterwards. Bytes that changed in between could fail a clone. Worse, they could drop a commit from a file's history, which no
client can detect, or be copied into the next snapshot pack.

A reader now copies each block and checks the copy, as readers of packs do. The alternative was to check again after use, but a repair in place by another request would hide the damage, and the
kernel's copy cannot be checked at all. So **the snapshot pack is no longer sent by `sendfile`**. In `BenchmarkMonorepo` a clone of 96 MB went from 75 ms to 85. Without TLS
the socket's copy should add about 0.2 ms for each megabyte, going by [an earlier measurement](../decisions/long-listings.md#sending-them).

With a cached snapshot pack overwritten 488 times in 25 s, all 541 clones by real Git succeeded and passed `git fsck`. Before, 167 overwrites failed five. A clone can still fail if a
block is damaged in mid-answer and the bucket cannot repair it. What the memos hold is still checked before it is sent, and not as it is; a listing is checked again at its end if it took 200 ms.

A commit's row holds its level and not its size, so commits were charged to a request as if they were empty. The size is now taken from the entry.

## Caches

There were ten, then seven, and there are now four: made entries, sections of listings, where those sections end, and tags.

| removed | what it saved |
|---|---|
| new deltas, in the heap | They join the objects that were made whole, on disk. |
| each commit's changes | 1.3 ms of 2.1 on a fetch from 100 behind, and nothing on an ordinary one. Under a mixed load, comparing trees is about 1% of a server's CPU at most. |
| parsed commits | 7% of that fetch. It also kept many small commits from having one huge parent read again and again, which the allowance for rereading now does. |

The code hardly shrank, because deepening and far fetches took what the caches gave back. In lines: `upload` 1,623 to 1,610, `packer` 2,751 to 2,748, `history` 992 to 957, and `memo`
300 to 218. `paths` grew from 347 to 467, and `checked` from 172 to 213.

With prepared deltas we counted again, and removed none. Besides those four there are the bodies of objects, and the blocks of stored files.

| cache | what it is still for |
|---|---|
| made entries | No longer far fetches, which cost the same without it. But Git's repeated deepening takes 0.4 s of CPU with it, and the first, which makes them, 4. A repeated shallow-since takes 0.57 s without it, against 0.16. |
| sections of listings, where they end, and tags | Repositories with very many refs, which nothing here changed. We did not measure them again. |

So the code grew once more: `history` by about 160 lines and `packer` by about 110, and the table of CRCs added about 150 to `cache`.
