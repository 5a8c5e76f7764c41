# A page of another file's records passed in an LFS upload

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the fixes for sealed bytes, and of four others](../../reviews/checked-sealed-bytes.md).
- **Showed:** In a staged test with a real server, an LFS object was made of records of 512 bytes, each ending with its CRC-32. The disk gave one page of other such records.
  The upload was acknowledged, and the bucket had the wrong bytes.
- **Cause:** [Bytes that end with their own CRC all have the same CRC of that kind.](crc-of-sealed-bytes.md) That fix chose a polynomial that Kedge's formats do not use, but a client's file may use any.
  An LFS object is hashed on its way to the temporary file, and only that file's checksums guard it on its way out.
- **Fix:** Temporary files use a hash of 64 bits with a random seed, which is not a CRC. So does the comparison of two runs of a job. Nothing stored has changed.
- **Test:** `TestUploadWithAPageOfAnotherFilesRecordsStoresNothing` in `lfs`.
- **Cost:** On the one machine tried, the hash does 10 GB a second, and the CRC did 38. A temporary file takes 8 bytes of memory for each 32 KiB, in place of 4.
