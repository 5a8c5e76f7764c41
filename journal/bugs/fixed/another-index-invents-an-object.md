# Another pack's index made a lookup find an object that was not there

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the fixes for another file's bytes](../../reviews/checked-another-files-bytes.md).
- **Showed:** In a staged test, a disk gave another pack's buckets and rows. A lookup found that pack's object. The pack's own filter must let the id through, as it does one in 250.
- **Cause:** [A row with the wanted id was not checked](merge-trusts-another-index.md), nor the bucket that led to it. Whoever asks only whether an object is there reads no entry.
- **Fix:** Every row that is read from the disk is checked.
- **Test:** `TestIndexOfAnotherPackInventsNoObject` in `pack`.
- **Cost:** The CRC of 1 KiB for each lookup that finds its object in an index on the disk.
