# A pass of the copy misses bytes that changed under the same ETag

2027-01-10. **Open.** Class: broken promise.

- **Found by:** A review of the known limits.
- **Showed:** A file that had been copied was damaged in the source, and kept its ETag and size. Passes went on succeeding.
- **Cause:** A pass compares listings, and reads a file only if its version is new. The copy's own file was checked as it was written, so it stays good. `kedge verify` finds the damage, and `kedge repair` mends it.
- **Tried:** Nothing was built. No listing shows this fault, so a pass would have to read both buckets whole. Reading a share of the files in each pass would find it in the end, at a steady cost in traffic.
- **Test:** `TestPassFindsBytesThatChangedUnderTheirVersion` is expected to fail.
