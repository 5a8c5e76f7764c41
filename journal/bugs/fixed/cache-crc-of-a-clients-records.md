# A page of another file's records passed in the cache

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/checked-sealed-bytes.md) suspected it, and [another](../../reviews/checked-sealed-bytes-again.md) showed it.
- **Showed:** In a staged test, a blob was made of records that each end with their CRC-32. The cache's disk gave one page of other such records. The entry was refused, but a repair found nothing to mend,
  and a restart trusted the block again. So that server could not serve the blob. The same bytes passed in a remembered entry of a fetch, which the server checks in no other way.
- **Cause:** [As for temporary files](crc-of-a-clients-records.md): a client's file may use any polynomial, and a pack has it as it is if it does not compress.
- **Fix:** The cache and the remembered answers use xxHash, which is not a CRC. It has no secret seed, since the next run must get the same sums. So it is proof against accidents, and not against one who controls the disk.
- **Test:** `TestPackWithAPageOfOtherSealedRecordsIsRepaired` in `replica`, `TestPageOfOtherSealedRecordsIsFound` and `TestCRCThatAnEarlierBuildNotedVouchesForNothing` in `cache`, and `TestDiskMissesOnOtherSealedRecords` in `memo`.
- **Cost:** One build's notes in the cache's table match nothing for the other. So after an upgrade or a rollback each cached block is hashed once, and none is fetched again.
  On the one machine tried, the check of a block of 256 KiB took 29 µs in place of 8, and that of a row about 200 ns.
