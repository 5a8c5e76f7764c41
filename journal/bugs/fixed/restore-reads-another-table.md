# A restore took refs from another table on its disk

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the checksums of temporary files, and of what earlier checks suspected](../../reviews/checked-sealed-bytes-again.md).
- **Showed:** In a staged test, the disk gave 64 KiB of an earlier backup's table in place of a restore's own, while its pack arrived. The restore was acknowledged, and those refs had the earlier values.
  Next door, an export of a damaged repository called a whole ref broken, when only its own temporary file was.
- **Cause:** A restore keeps the bundle's refs in a mapped temporary file. That was checked when it was finished, and then only by the CRCs within it, [which another table's blocks pass](block-of-another-table.md).
  Such an export never checked its mapped files again.
- **Fix:** Each block that a restore reads is compared with checked bytes of that file, and the restore fails if they differ. The export checks its files once it has sorted the refs. That misses damage which has gone again by then.
- **Test:** `TestRestoreTakesNoRefsFromAnotherTable` in `push`, and `TestRescueDoesNotBlameTheBucketForItsOwnDisk` in `maintain`.
- **Cost:** On the one machine tried, a scan of 2 million refs took 280 ms in place of 250. A lookup, which is made only for a protected name, took 22 µs in place of 2. The export reads its files once more.
