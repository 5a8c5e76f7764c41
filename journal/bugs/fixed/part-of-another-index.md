# Part of another pack's index, at the same offset, hid objects

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the copy that demand builds, and of seven other fixes](../../reviews/checked-copies-and-marks.md).
- **Showed:** In a staged test, a server's disk gave 4 KiB of another pack's rows or buckets in place of the present one's. Objects were then reported as missing, and nothing was repaired.
- **Cause:** As for [ref tables](block-of-another-table.md): each CRC lies in its row or bucket, and is seeded only with its number. The two indexes must begin at one offset, or for buckets within 64 bytes.
- **Fix:** Before a lookup passes over a row or a bucket, it checks that against the CRCs that the cache has in memory. That [was not enough](merge-trusts-another-index.md). The format has not changed.
- **Test:** `TestPartOfAnotherPacksIndexHidesNoObject` in `replica`.
- **Cost:** The CRC of 1 KiB for each miss that a filter lets through, which is one in 250, and for each full bucket on a lookup's way. A block of an index that is checked so is read once whole, and takes 0.4% of its size in memory.
