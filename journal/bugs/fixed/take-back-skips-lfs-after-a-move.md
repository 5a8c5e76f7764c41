# After a move, `take-back` left out the LFS objects

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** In a bucket that had begun as a copy, it exited 0 without them.
- **Cause:** It believed the notes that the earlier copier had left there.
- **Fix:** A take-back looks for each object.
- **Test:** `TestTakeBackBringsLFSObjectsToABucketThatBeganAsACopy` in `bucketcopy`.
