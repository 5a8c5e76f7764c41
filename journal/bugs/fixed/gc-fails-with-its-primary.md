# A `gc` through a healthy server failed if the primary could not write to the bucket

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the later fixes to upkeep](../../reviews/checked-later-upkeep-fixes.md).
- **Showed:** Of three servers, one had its writes to the store hang or fail. A `gc` through another ended with 503, "storage is unreachable for writes", each time. That breaks `bystander`.
  Pushes, landings and forks through that server succeeded, in 2, 7 and up to 6 s.
- **Cause:** The request is relayed to the primary, whose error was passed on.
- **Fix:** If the primary cannot use the bucket, the server that was asked collects by itself.
- **Test:** `TestCollectionOutlastsAPrimaryThatCannotWrite` in `lab/e2e`.
- **Cost:** The primary first takes up to about 20 s to fail. If the store is down for all, a relayed `gc` takes twice as long to say so.
