# A mirror took one LFS request's status for another's

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the last fixes, on 7c2f9040.
- **Showed:** After a 404 for an upload and a failure of the next batch, `--push` decided that the host had no LFS, and pushed the ref without its object. A later 404 also hid a 422.
- **Cause:** [The fix for 422 and 404](refused-lfs-upload-counts-as-sent.md) went by the last refusal in the trace.
- **Fix:** Any 422 counts. A host that has answered one request well does not lack LFS.
- **Cost:** A download that got 422 fails its pass, even if its retry succeeded.
- **Test:** `TestLFSRefusalInAHostsOwnWordsHoldsBackNoOtherRef` has the first case, and fails without the fix.
