# `verify --server` always failed on a small cache

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** With 141 MiB of packs and a cache of 32 MiB, clones and `gc` worked, and `verify` said that the cache had no room.
- **Cause:** It checked a derived file only once the cache had all of it.
- **Fix:** A file that the cache cannot take is checked in scratch space, where it was made.
- **Test:** `TestVerifyChecksADerivedFileThatTheCacheCannotTake` in `maintain`.
- **Cost:** Such a file is read twice from the bucket, and takes its size in temporary disk.
