# Filling the cache: buffers and pwrite, not a writable mapping

Topic: upkeep (replaced).

Replaced by [one cache](one-cache.md).

A cold rebuild should take at most 1.5 times a plain parallel download, in bounded heap, on a disk that may fill.

    go test ./internal/cache -run '^$' -bench Rebuild -benchtime 1x

It moves 4 GiB over loopback HTTP, with 10 ms before each 8 MiB chunk. "Plain" is 32 streams written straight to
files, with no hashing. The cache runs 24 chunks at a time and hashes them all. Nothing is synced, so this measures
the page cache rather than a disk. The 32-core VM was busy with other work, so each run is shown. 30 GB was not run.

## A mapping, or pwrite

Commit e2d3575 has both. Four runs in a row, one file:

| | seconds | system CPU, all four |
|---|---|---|
| plain | 8.95, 5.00, 5.26, 4.16 | 102 s |
| `fallocate`, then fetch into a mapping | 1.65, 1.73, 1.66, 1.65 | 120 s |
| pooled buffers and pwrite | 6.91, 2.57, 2.69, 1.57 | 74 s |
| the same, with a mutex for each file | 2.71, 1.41, 2.33, 1.43 | 19 s |

Writes to one file go one at a time, and the other writers spin in the kernel. Letting them sleep on a mutex saved
three quarters of the system CPU. The mapping is the steadiest, and the fastest in the next table. It lost because it
takes six times the system CPU from a server that is also serving, and because it is safe only where reserved space
is a promise. On a copy-on-write file system it is not, and a full disk would be a SIGBUS.

## The slow first run

We put the slow first runs down to noise. They were not, and a cold rebuild is always a first run. With about 10 s of
rest before each:

| | seconds | plain, in turn with it |
|---|---|---|
| one write for each chunk | 10.7, 12.3, 10.0 | 5.4, 5.8, 3.0 |
| writes of 256 KiB (kept) | 6.2, 3.8 | 5.6, 3.8 |
| the mapping | 1.9, 2.7 | the same runs |

Our guess, unconfirmed, is that large writes get large pages, which an idle VM has handed back to its host.

## Who goes first

Buffers go to the smallest file first, and large files cannot take them all, so refs arrive before packs even when
the packs' source is stalled. At first that order held among large files too, which would download them one after
another, each held to the speed of its own write lock. They now take turns.

Eight files at once, still with whole-chunk writes, took 0.57 to 0.96 s (median 0.62) against 0.34 to 0.45 s (median
0.38) for plain. That is 1.6 times, over the goal, but against an unhashed 11 GB/s. Running 32 chunks at a time gave
0.52 to 0.74 s, too small a gain for a third more memory. Buffers are bounded at 288 MiB whatever the size, and the
heap in use at the end of these runs was 208 to 265 MiB.
