# Passes of the copy never found bytes that changed under the same ETag

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** A review of the known limits.
- **Showed:** A file that had been copied was damaged in the source, and kept its ETag and size. Passes went on succeeding for good.
- **Cause:** A pass compared listings, and read a file only if its version was new.
- **Fix:** Each key has one hour in 30 days, by its hash. The first pass after that hour reads it again: it compares a repository's file in both buckets, and copies any other key anew. One that is bad fails every pass until it is repaired. The memos keep the time, so this works with or without `--follow`.
- **Limit:** The very next pass cannot be made to find it. The two states answer every request alike but a read of those bytes, so each pass would have to read the whole bucket. A copy that loses its memos begins the 30 days anew.
- **Test:** `TestPassesFindBytesThatChangedUnderTheirVersion` and `TestEachFileIsReadAgainOnceInThirtyDays`. The first replaces an expected failure that asked this of the next pass.
- **Cost:** The repositories' files are read whole from both buckets once in 30 days, which is 0.4 MB/s from each for a terabyte. Each index is copied once more in that time, and both memos are written hourly. These are counts, and nothing was timed.
