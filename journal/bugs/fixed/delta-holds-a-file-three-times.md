# A delta needed more disk than the whole file, if that did not compress

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [an earlier fix](small-push-finds-no-disk.md).
- **Showed:** With `--cache-limit 256MiB`, a push of 2 kB that added a line to a random file of 60 MiB was refused. The same commit without deltas was taken.
- **Cause:** The base, the result and the result as it would be stored were all on the disk at once.
- **Fix:** A base is released once its last delta has been checked, before that is stored. One delta then needs twice its file, as a whole file does.
- **Test:** `TestDeltasOfAFileThatDoesNotCompress` in `ingest`.
- **Cost:** None. [Several versions in one push](../open/large-versions-find-no-disk.md) still need room for each.
