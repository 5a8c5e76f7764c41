# In format 4, an upload that was cut off can hide a lost LFS object

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** The work on [a fix to `verify`](../fixed/verify-misses-format-4-lfs.md).
- **Showed:** Before an upgraded repository's first collection, an object is lost with its note. `verify` passes if the bucket has the key of an upload that the log never counted.
- **Cause:** Only format 4's count of uploads is compared with the keys.
- **Fix:** None. Format 4's tally could tell, but is no longer read. Without it the loss looks like a pointer whose object was never uploaded, and reporting each of those would fail sound repositories. Run `kedge repo gc` after the upgrade, which names each object.
- **Tried:** Counting stamps in place of keys failed, since the uncounted key can have the lost one's stamp. The tally cannot be read again, since every later release drops it at its first checkpoint. The log lists the last 4,096 uploads that were cut off, so such a key takes a rollback, or more than those.
- **Test:** `TestUncountedLFSKeyOfFormat4HidesNoLoss` in `maintain` is expected to fail.
