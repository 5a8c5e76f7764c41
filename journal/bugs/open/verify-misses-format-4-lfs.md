# `verify` misses an LFS object of format 4 that is lost with its note

2027-01-08. **Open.** Class: wrong answer.

- **Found by:** [An independent check of the changed tests](../../reviews/tests-after-format-5.md).
- **Showed:** Before an upgraded repository's first collection, an object and its note were both deleted from the bucket. `verify` passed. Format 4's build named up to 32 such objects.
- **Cause:** [The catalog](../../decisions/lfs-catalog.md) replaced the tally, and format 4's is not read.
- **Fix:** None. Run `kedge verify` before the upgrade, and `kedge repo gc` after it, which names every object in the log.
- **Test:** `TestVerifyFindsAnLFSObjectOfFormat4ThatIsLostWithItsNote` in `maintain`, expected to fail.
