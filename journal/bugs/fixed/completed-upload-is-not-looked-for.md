# A lifecycle rule that was added while servers ran went unseen

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** The journal admitted it.
- **Showed:** With a store that was made to confirm an LFS object and keep nothing, the upload succeeded, and a download got 404. Ceph loses an object if a lifecycle rule aborts its upload as that completes.
- **Cause:** Nothing looked for an LFS object once the store had confirmed it. And lifecycle rules were read only as a server started.
- **Fix:** An upload [looks for its object](dropped-record-is-acknowledged.md) before its answer. Each server reads the rules every ten minutes. While it finds one with which it would not start, it refuses changes with 503, logs the rule, and raises `KedgeUnsafeLifecycleRule`. Reads and revocations go on, and changes resume within 30 s of the rule's removal.
- **Limit:** Kedge has no right to change a bucket's rules, so it cannot keep one from deleting old files. Nor can it see rules that its credentials may not read, of which it warns as it starts.
- **Test:** `TestLFSUploadThatTheStoreHasDroppedIsNotAcknowledged` and `TestLifecycleRuleThatIsAddedLaterStopsChangesUntilItIsRemoved`.
- **Cost:** Twelve requests an hour for each server. A bad rule now stops every push, even if it would delete nothing for a year. An alert alone would have gone on acknowledging changes that the store was set to lose.
