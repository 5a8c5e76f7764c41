# A new build replayed an old log to other verdicts, and dropped an acknowledged branch

2027-01-05. **Fixed.** Class: lost data. It came with this round's fixes, and was in no release.

- **Found by:** An independent check.
- **Showed:** an independent check pushed a branch `v1.0` beside protected tags `v*`, and then started a newer build on that bucket. The branch was gone, and `main` could not be cloned.
- **Cause:** verdicts are worked out by each server that replays the log. New rules refuse entries that the old ones took, and the format's version had stayed at 3.
- **Fix:** the version is 4, so such a bucket is refused untouched. The constant says when it must rise.
- **Test:** `TestOlderBucketIsRefusedAndLeftAlone` in `lab/e2e`.
- **Cost:** a bucket of format 3 is moved as one of format 2 is, by export and import.
