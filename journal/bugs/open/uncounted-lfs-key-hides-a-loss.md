# In format 4, an upload that was cut off can hide a lost LFS object

2027-01-09. **Partly fixed.** Class: wrong answer.

- **Found by:** The work on [a fix to `verify`](../fixed/verify-misses-format-4-lfs.md).
- **Showed:** Before an upgraded repository's first collection, an object is lost with its note. `verify` passes if the bucket has the key of an upload that the log never counted.
- **Cause:** Only format 4's count of uploads is compared with the keys.
- **Fix:** The count now vouches only if it equals the keys, each key has a note and a stamp of its own, and the list of uploads that were cut off is far from full. Otherwise `verify` and `repair` fail for each pointer that has no object, and say that they cannot tell. A collection does not end that doubt until the objects are there, or `external_lfs` is set.
- **Left:** Whole uploads that a rollback undid, if exactly as many objects are lost with their notes. The bucket is then that of a sound repository with a pointer that was never uploaded, and failing those would refuse plain use. A loss also stays hidden if an earlier release has completed the catalog.
- **Tried:** Counting stamps in place of keys failed, since the uncounted key can have the lost one's stamp. The tally cannot be read again, since every later release drops it at its first checkpoint. The log lists the last 4,096 uploads that were cut off, so such a key takes a rollback, or more than those.
  Two more were built. Never to trust the count made `verify` fail in three tests whose repositories have a pointer that was never uploaded, even after a collection.
  To distrust it only if some object has no pointer found the loss in the test below. But it still missed the loss once a commit pointed to the undone upload. And it failed a sound repository with one unused upload and one pointer that was never uploaded. Neither was kept.
- **Test:** `TestUncountedLFSKeyOfFormat4HidesNoLoss` in `maintain`. `TestUploadThatARollbackUndidInFormat4HidesNoLoss` there is expected to fail.
