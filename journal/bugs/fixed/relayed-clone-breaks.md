# A clone from a healthy server failed when another server died

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** A server with an empty disk relayed a clone of 300 MiB, and broke it off when the warm server was killed.
- **Cause:** A relayed answer that had begun could not be taken up by another server.
- **Fix:** [Every server answers by itself](../../decisions/no-relays.md), and reads a block from the bucket if its owner fails.
- **Test:** `TestColdServerAnswersWhenTheWarmOneIsGone` in `lab/e2e`, and `TestBytesComeFromTheBucketIfTheOwnerFails` in
  `internal/blocks`.
