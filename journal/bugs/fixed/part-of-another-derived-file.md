# Another derived file's bytes were read as good

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the fixes for another file's bytes](../../reviews/checked-another-files-bytes.md).
- **Showed:** In tests of the two formats, and not through a server. The reader of snapshot packs and path filters went on into the blocks of another file of the same length, whose sums came with them.
  The commit graph took another layer's record of the same commit at the same place, though that gave its tree another place.
- **Cause:** As for [ref tables](block-of-another-table.md): their CRCs are on the disk too.
- **Fix:** Each block or record that is read must also match the sums that the cache has in memory, [now xxHash](cache-crc-of-a-clients-records.md). The formats have not changed.
- **Test:** `TestAnotherFileIsNotRead` in `checked`, `TestTheGraphOfAnotherPackIsNotRead` in `graph`, and `TestDerivedFileOnTheDiskIsToldFromAnother` in `maintain`.
- **Cost:** A second CRC of each block that is read, and that of 1 or 2 KiB for each record. What is used of a file is read once whole, and takes 0.4% of its size in memory, which [is counted now](checksums-in-no-budget.md). Clones were not timed.
