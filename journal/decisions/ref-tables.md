# Ref tables: our own small format, not pebble's sstable

Topic: refs and objects.

A repository may have 2 million refs, and most have two. Each copy looks up a few refs for every push it follows,
and a listing scans a prefix. Tables are mapped from a disk that may rot, so every read must check what it touches,
and they should take no heap.

## What was tried

Pebble's sstable was the obvious library. It ran with no block cache and no compression, which is what "no heap,
check every read" comes to. Against it stood a static B-tree of 512-byte, prefix-compressed blocks. Both had the same
2 million refs (25% branches, 5% tags, 70% others) and values, and both scans decoded each ref and copied its name.
Commit e2d3575 holds the comparison:

    go test ./internal/log/refs -run '^$' -bench Pebble -benchmem -cpu 4

| | 2 refs | 2M refs | open | Get | full scan |
|---|---|---|---|---|---|
| ours | 115 B | 75.5 MB | 0.4 µs | 1.4 µs | 15.1 M refs/s |
| sstable, rows, 4 KiB blocks | 662 B | 89.9 MB | 5.9 µs | 4.4 µs | 17.3 M refs/s |
| sstable, columns, 4 KiB blocks | 866 B | 80.2 MB | 6.1 µs | 4.2 µs | 15.2 M refs/s |
| sstable, rows, 1 KiB blocks (an earlier run) | 662 B | 94.7 MB | 7.0 µs | 10.1 µs | 13.3 M refs/s |

The machine was a 32-core VM that was doing other work. Scans are a tie. Ours won for lookups, which are three times
as fast and are paid once for each table by every copy for every push. The merge with the overlay had to be written
either way, and the server need not link a storage engine. Smaller blocks, which we expected to help the library's
lookups, made them slower.

A block is copied and the copy is checked, so a bit that flips between check and use cannot get through. That also
leaves one line that touches the mapping, where a fault from a truncated file becomes an error.

## Layers

`-bench 'Map$'` has a busy case, with tables of about 2M, 100,000 and 10,000 entries under 10,000 changes: Get takes
4.0 µs, the check for `x` against `x/y` 11 µs, a ten-ref prefix 3.7 µs, clone-and-set 1.3 µs, and a full scan runs at
13 M refs/s with one allocation for 165 refs. Before cursors were recycled the prefix scan took 11 µs and made 17 kB
of garbage. There are no Bloom filters: a lookup is already thousands of times shorter than the storage read that a
request waits for.

## Tombstones

The usual rule keeps a tombstone until it reaches the oldest table. Agents create and delete branches all day, so
under that rule dead names alone would grow into a rewrite of the 2M table, for every copy to download. A flush
instead looks each tombstone up in the tables that it keeps, and drops it unless it hides a ref there.

`-bench DayOfChurn` runs a day of checkpoints, one every 10 s, at 250 creations and deletions a second, with one
branch in 50 kept for good. A checkpoint wrote 186 kB on average, there were never more than 4 tables, and the 2M
table was never rewritten. Flushing one push of 2 million refs takes 0.39 s and allocates 41 kB.
