# Damage that came and went stayed in the cache, and no repair found it

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the checksums of temporary files, and of what earlier checks suspected](../../reviews/checked-sealed-bytes-again.md).
- **Showed:** In a staged test, a byte of a temporary file was wrong only while its pack was copied to the cache. The bucket got the right bytes. That server could then not read the object, even after a repair.
- **Cause:** The cache was filled from the file's mapping, and took its checksums from those bytes. The temporary file was checked only afterwards.
- **Fix:** The cache is filled through checked reads, as the bucket is.
- **Test:** `TestDamageThatComesAndGoesIsNotCached` in `replica`.
- **Cost:** One more copy and hash of each stored file of over 256 KiB, through a buffer of one block.
