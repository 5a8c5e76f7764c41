# `verify` misses an LFS object of format 4 that is lost with its note

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the changed tests](../../reviews/tests-after-format-5.md).
- **Showed:** Before an upgraded repository's first collection, an object and its note were both deleted from the bucket. `verify` passed. Format 4's build named up to 32 such objects.
- **Cause:** [The catalog](../../decisions/lfs-catalog.md) replaced the tally, and format 4's is not read.
- **Fix:** Format 4's count of uploads is compared with its objects and notes. While some are missing the catalog stays partial, and `verify` reports each pointer to an object that it does not name.
  A repair or a new upload ends that. Without the tally, a pointer that was never uploaded is reported too; and a key that the log never counted can hide one loss.
- **Test:** `TestVerifyFindsAnLFSObjectOfFormat4ThatIsLostWithItsNote` in `maintain`.
