# A lost data key was made anew, and then replaced the good one in the backup

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** After the loss and one restart, no webhook delivered from either bucket.
- **Cause:** A server took a missing key for a new cluster, and the copier copied the result.
- **Fix:** No server makes a key in a bucket that has a cluster id, or in its copy, without `--replace-lost-data-key`. The copier holds a key that does not follow from its own.
- **Test:** `TestCopyNeverGetsWorse`, `TestOperatorTakesBackWhatTheBucketHasLost`.
- **Cost:** No server starts until the key is back or given up.
