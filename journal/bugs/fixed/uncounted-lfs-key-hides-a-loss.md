# In format 4, an upload that was cut off can hide a lost LFS object

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** The work on [a fix to `verify`](verify-misses-format-4-lfs.md).
- **Showed:** Before an upgraded repository's first collection, an object is lost with its note. `verify` passes if the bucket has the key of an upload that the log never counted.
- **Cause:** Only format 4's count of uploads is compared with the keys.
- **Fix:** The count never vouches. In a repository that had uploads in format 4, `verify` and `repair` fail for each pointer with no object, until it is uploaded or an administrator waives it with `external_lfs` and a collection. A catalog that an earlier release has completed cannot be doubted again. See [the decision](../../decisions/repairs-need-proof.md).
- **Test:** `TestUploadThatARollbackUndidInFormat4HidesNoLoss` and `TestUncountedLFSKeyOfFormat4HidesNoLoss` in `maintain`.
