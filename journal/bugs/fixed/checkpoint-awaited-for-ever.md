# A checkpoint that could not be read was awaited for ever

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** Reading the code; who read it is not recorded.
- **Showed:** By reading, and then staged. A warm replica followed the log, but the bucket lacked the ref table of the newest checkpoint. A read of the events had no answer in an hour, by a fake clock.
  By reading, a table that fits neither the disk nor an eighth of the memory does the same. And the primary's next checkpoint waits in the same way, holding a place that other repositories' folds need.
- **Cause:** A request that meets a swept file waits for its replica to move to the latest checkpoint. That move is made off to the side, and when it failed it was tried again without telling anyone.
  Storage was answering, so nothing else ended the wait.
- **Fix:** A failure to load the checkpoint ends those waits with its error, which names the lost file or the full cache. A checkpoint that was only replaced does not. The replica still follows the log, and goes on trying.
- **Test:** `TestNobodyWaitsForEverForACheckpointThatCannotBeRead` in `internal/replica`.
