# A page of another pack's buckets passed every check, and a collection dropped live objects

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the fixes for another file's bytes](../../reviews/checked-another-files-bytes.md).
- **Showed:** In a staged test, a server's disk gave one aligned page of another pack's buckets in place of the present one's. Lookups missed objects, and nothing was repaired.
  A collection then dropped files of an acknowledged commit. Such a page also passed in a temporary file, and two runs of a job that had sealed different bytes were taken for equal.
- **Cause:** A bucket ends with its own CRC-32C. All such bytes have the same CRC-32C, whatever they say, and the cache and the temporary files used that CRC too.
  The [earlier test](part-of-another-index.md) began its damage within a bucket, which showed.
- **Fix:** The cache and the temporary files took the IEEE polynomial, which was not enough [for these](crc-of-a-clients-records.md) or [for that](cache-crc-of-a-clients-records.md). No stored format has changed.
- **Test:** `TestCollectionLosesNothingToAPageOfAnotherPacksBuckets` in `maintain`, a new case of `TestPartOfAnotherPacksIndexHidesNoObject` in `replica`,
  and `TestSealedBytesOfAnotherFileAreFound` and `TestDamageThatAJobHasSealedIsFound` in `scratch`.
- **Cost:** What an earlier build noted in the cache's table of CRCs matches nothing, so after an upgrade each cached block is hashed once. On the one machine tried, the CRC for a row took 120 ns in place of 80, and that of a whole block half as long.
