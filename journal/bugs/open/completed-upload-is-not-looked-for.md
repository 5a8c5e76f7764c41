# An upload that the store confirms and drops is acknowledged

2027-01-10. **Open.** Class: lost data.

- **Found by:** The journal admitted it.
- **Showed:** With a store that was made to confirm an LFS object and keep nothing, the upload succeeded, and a download got 404. Ceph loses an object if a lifecycle rule aborts its upload as that completes.
- **Cause:** Nothing looks for an LFS object once the store has confirmed it. And lifecycle rules are read only as a server starts, and only if its credentials may read them, so a rule that is added later goes unseen.
- **Left:** Not reached. It needs a store that breaks its first assumption.
- **Test:** `TestLFSUploadThatTheStoreHasDroppedIsNotAcknowledged` in `server` is expected to fail. The rules have none.
