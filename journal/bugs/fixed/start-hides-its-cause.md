# A server that could not start did not say why

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the operator's procedures](../../reviews/checked-operations.md).
- **Showed:** In an independent check on versitygw, a server was given a bucket's name that S3 does not allow. It should stop at once and say what to do. It tried for a minute, and ended with
  only "storage is unreachable". So did one with `https` for `http`, or a wrong port.
- **Cause:** `InvalidBucketName` was not among the known mistakes. And after 9 s storage counts as down, so later tries send nothing, and their error has no cause.
- **Fix:** That answer stops the server at once. After the minute, the message has the last error that has a cause.
- **Test:** `TestAMistakeStopsTheServerAndSaysWhatToDo` in `lab/e2e`, and `TestStartThatFailsSaysWhy` in `server`.
