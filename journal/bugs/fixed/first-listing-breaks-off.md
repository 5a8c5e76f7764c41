# A server's first listing of refs could break off

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** [A review](../../reviews/new-ways-to-read.md), by reading.
- **Showed:** Only in a test. A cold server reads a ref table from the bucket as it lists, and a sweep could delete that table meanwhile.
- **Cause:** A sweep hears only of the answers that began before it was planned. A replica that had not yet loaded the new checkpoint could begin one later.
- **Fix:** A listing does not begin on such a table if the latest checkpoint has replaced it. It waits for the replica to load that checkpoint.
- **Test:** `TestListingBeginsOnNoTableThatACheckpointHasReplaced` in `replica`.
- **Cost:** That wait, and a read of the checkpoint's manifest.
