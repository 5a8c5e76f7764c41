# What an independent check found in sparse checkouts, layers, small caches and appendices

2027-01-10. This stands. It checks [the filter of folders](../decisions/folder-filter.md), [the snapshot pack's layers](../decisions/snapshot-layers.md),
[the cache that fits its machine](../decisions/fitting-the-machine.md) and [a fork's pin on all files](../bugs/fixed/collections-starve-a-slow-fork.md).
It used the real programs, with Git 2.39 and 2.56, on a busy machine, so it timed nothing. Its scripts are not kept.

## Found

- **[Git could commit the deletion of other folders](../bugs/fixed/sparse-clone-commits-deletions.md) after a command that seems only to read.** With `GIT_NO_LAZY_FETCH` and a stray folder outside the checkout,
  Git 2.56's `diff`, `describe --dirty` and `update-index --refresh` each rewrote the index. The next `git commit -a` deleted 54 files. Fixed for any client that may push, which now gets all trees.
- **A fetch from a second remote failed in a sparse clone,** for four branches of five, with both Gits. The same change fixed it. Both remain in a clone that a `read` token made.
- **[`gc` always fails if the default branch's files outgrow the cache's disk.](../bugs/fixed/snapshot-pack-outgrows-the-disk.md)** Fixed since: the same trial then had no failed `gc`, push or `/readyz`.
- **[`gc` still fails if a segment's scratch files do not fit the disk,](../bugs/open/gc-outgrows-its-loan.md)** as with 240 MB on a disk of 200. The check first took that for the same bug. The last release fails there too.
- `kedge clone --sparse` refuses a folder whose name is not UTF-8, or has a star. Name the folder above it.

## What held

| tried | result |
|---|---|
| 115 sequences of commands, with both Gits and both hashes, against Git's own sparse checkout. They add folders, deepen, merge, rebase, stash, commit, push, and move folders in and out. | The same commit, index and files, but for the second remote. |
| The same with the server unreachable, and a quarter with an expired token. Then 56 fetches of trees or files that were cut off at seven points. | Git stopped where it needed an object, and never dropped a folder. |
| The 115 with `GIT_NO_LAZY_FETCH` and a token that may write, after the fix. | No folder was dropped. |
| 45 choices of folder: odd names, links, equal trees, attributes, LFS and submodules. | As Git's own, but for the two names above. |
| 16 empty, bad, deep or huge filters; combined ones; protocol v0; views; another repository's token. | Served, or refused with the reason. Git itself refuses one of over 64 KiB. |
| 627 depth-1, blobless and sparse clones of 12,000 and 36,000 files and their forks, while `main` moved and was force-pushed. There were 51 kills, most with an empty disk, 15 pauses, 20 faults of the store, and 47 layers deleted, cut or changed. | All passed `git fsck`. Another 16 failed as their server was killed. `verify` named the damaged layers. |
| 12 purges of a file in a first or later layer, some beside a near twin, with forks and a copy of the bucket. | No layer had its id, and no key of either bucket had its bytes as they were pushed. No server gave it, its tree or its commit. |
| A mirror that follows, a copy, and servers on the promoted copy. | All clones were whole. |
| f9f247db and this build on one bucket at level 8, each writing in turn; then level 9. Twice. | Each served depth-1 clones from the other's snapshot pack, warm and cold. Layers appeared only at level 9. |
| A disk of 128 MB: pushes of up to 150, `gc`, another program that filled it, and a wipe. | Pushes of 10 MB fitted, and some of 30. Others were refused clearly. `/readyz` failed only while the disk was full. |
| 256 descriptors for 300 repositories. A disk of 64 MB, and 200 descriptors, for layers of 172 MB. | No clone failed. On that disk, 6 of 27 pushes of over 5 MB were refused. |
| 30 forks that had pinned all files. Their server was paused, killed or left alone, while the parent was purged, collected or deleted. In 20 that pin still stood. | Each fork was whole or had failed. No purged byte stayed, and no such pin outlasted a sweep a minute later. |

Not tried: a tree of a million files, what all trees cost a writer in time, and a disk that turns read-only.

## The commit path

It then checked [appendices](../decisions/bytes-leave-the-log.md), [credits](../decisions/credits.md), and servers that are new, remote or have no peers. It found nothing.

Clients pushed files of up to 120 KB, and fetched each through any server. The store was slow, failed, throttled, lost replies and wrote late. Servers were killed and paused, but never the first, which took the forks, `gc` and purges.
`verify` and a copy ran too. At the end all servers were killed, and a cold one and the promoted copy were cloned. One server of each run had `--remote`.

| run | acknowledged, apart from races | races of two pushes for a ref | kills | appendices seen in samples |
|---|--:|--:|--:|--:|
| 4 servers | 1,867 | 0 | 7 | none at that load |
| 4, with no peers | 1,382 | 0 | 5 | none at that load |
| 4, with 110 clients and writes of 500 ms | 5,233 | 946 | 6 | 27 |
| 4, built to gather every push | 1,841 | 336 | 12 | 117 |
| the same, one with no peers | 1,454 | 244 | 7 | 90 |
| 18 of that build, all newcomers at first | 2,078 | 367 | 8 | 91 |

- No acknowledged push was lost, no race had two winners, and no refused push's file was served. Apart from races and stale pushes, for which the cause was not recorded, no honest push was refused, and an outcome was unknown only if its server was killed or paused.
- 22 purges left no byte in the bucket. In six of them, the file was a race's loser that had been stored.
- An appendix was changed or cut, or its record deleted. The fetch, `verify` and the copy each named the file, and `kedge repair` put it back. The copy did not take one that was damaged before its first pass.
- One server had a fifth of a processor for 200 clients. It took 3,541 pushes and refused 1,705 with 503, none of which applied. Two seconds later it refused none.

Not tried: the rates at which appendices begin by themselves, and refusals on a connection that is kept.
