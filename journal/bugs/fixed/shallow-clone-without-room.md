# With no room for the snapshot pack, a depth-1 clone read the history many times

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** A search for the cause of [clones that got no byte](../open/waits-that-were-not-traced.md).
- **Showed:** On a history of 300 MB, a cold server with a cache of 20 MiB read 1,176 MB for a clone of 21 MB, and sent its first byte after 21 s. With 100 MiB it read 33 MB.
- **Cause:** A snapshot pack must be pinned whole in the cache. Without it, the tree's files are rebuilt from deltas all over the history, whose blocks evict each other.
- **Fix:** It then goes to one temporary file, which the repository's clones share until the log replaces it. That clone then read 37 MB, and began after 0.8 s.
- **Test:** `TestSnapshotPackIsReadOnceThroughACacheThatCannotTakeIt` in `maintain`. The file is now [read by blocks](../../decisions/snapshot-layers.md), and the temporary one has gone.
- **Cost:** Such files take up to an eighth of `--cache-limit`, or 48 MiB, and can exceed the limit. Beyond that, clones are as slow as before. One that the disk damages is [mended in place](spooled-snapshot-cut-under-clone.md).
