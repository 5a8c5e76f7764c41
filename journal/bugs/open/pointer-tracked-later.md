# A push is acknowledged without an LFS object, if an earlier push brought its pointer

2027-01-09. **Open.** Class: lost data.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** A pointer is pushed untracked, and a later push tracks it. Imports and restores skip the check too.
- **Cause:** [Only new blobs are checked](../fixed/lfs-after-set-url.md).
- **Left:** Check the paths that a changed `.gitattributes` begins to track. Not tried yet.
- **Test:** `TestPointerThatALaterPushTracksNeedsItsObject` is expected to fail.
