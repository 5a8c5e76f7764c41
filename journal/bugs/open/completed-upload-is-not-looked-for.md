# A lifecycle rule that is added while servers run goes unseen

2027-01-10. **Partly fixed.** Class: lost data.

- **Found by:** The journal admitted it.
- **Showed:** With a store that was made to confirm an LFS object and keep nothing, the upload succeeded, and a download got 404. Ceph loses an object if a lifecycle rule aborts its upload as that completes.
- **Cause:** Nothing looked for an LFS object once the store had confirmed it. And lifecycle rules are read only as a server starts, and only if its credentials may read them.
- **Fix:** An upload [looks for its object](../fixed/dropped-record-is-acknowledged.md) before its answer.
- **Left:** A rule that is added later goes unseen. That was not reached.
- **Test:** `TestLFSUploadThatTheStoreHasDroppedIsNotAcknowledged`. `TestLifecycleRuleThatIsAddedLaterIsSeen` is expected to fail.
