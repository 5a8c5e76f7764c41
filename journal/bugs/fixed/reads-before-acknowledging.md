# The read before an acknowledgement could starve, and had no bound

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the fixes to peers and to the store's answers](../../reviews/checked-peers-and-bucket.md).
- **Showed:** On a busy server whose peer read the index faster than it did, that read never ended, so a push that had landed
  would end with an unknown outcome. And 400 servers that all took pushes could read one index 133,000 times a second.
- **Cause:** A later read by a peer answered for the server's own, which was then made again. Only the gap between two reads of one
  server held them back.
- **Fix:** A server's own read keeps its answer. Any that it makes serves all who wait, and those that are made only for them
  come out of an equal share of 2,000 a second.
- **Test:** `TestOwnHeadIsNotStarvedByAFasterPeer` and `TestOwnReadsOfAFleetAreBoundedAndFresh` in `confirm`.
- **Cost:** A push that closely follows another on the same server can wait half a millisecond for each server of the cluster.
