# A pass did not report the source's loss of a file that the copy had

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** A review of `TestCopyNeverGetsWorse`.
- **Showed:** The source lost or damaged a pack, an LFS object or a pin. The copy kept its own, and passes succeeded.
- **Cause:** A pass listed only indexes and the cluster's keys, and read only files that the copy lacked.
- **Fix:** Each pass ends with an audit. It lists the files and memberships of both buckets, and compares the bytes of those whose versions differ. Of one that is gone or unlike the copy's, it asks the source's logs of the owner and its forks. The pass fails if a position that was confirmed after the failed read still needs it.
  Bytes that change under the same ETag are still left to `verify`, since only reading everything finds them.
- **Test:** `TestPassReportsTheLossOfAFileThatItHasCopied` in `bucketcopy` loses and damages every file in turn, with `verify` as its oracle. `TestFilesOfUnlikeStoresAreComparedOnceForEachVersion` counts the reads.
- **Cost:** Counted, not timed. Two listings for each 1,000 files, in every pass; a follower runs a long audit beside its passes, so the copy does not age by it. A file whose ETags differ is read once more from each bucket, which between unlike stores is every file. After a parent's sweep, each of its forks is read once. The copier remembers a hash for each swept file that it keeps.
