# An LFS upload that a purge overtook left the secret in the bucket

2027-01-09. **Fixed.** Class: security.

- **Found by:** [An independent check.](../../reviews/rules-secrets.md)
- **Showed:** A purge aborted a large upload of its object. The server began again, wrote the object over the erased key, and then refused the upload. The object was not served, but could stay for an hour.
  If the pointer was not stored either, an upload that ended during the purge or after it was accepted, and served.
- **Cause:** An upload in parts has no condition, and a first write may replace an erased key. Only the [later sweeps](../../decisions/late-writes-and-purges.md) took such a file.
  A ban has only a blob's id, so the purge knew the oid only from a pointer or an object that it saw at its start.
- **Fix:** A ban makes earlier uploads stale, and the purge lists the objects again after it. A server that refuses an upload as purged, after it has written it, erases it or sweeps that name at once. The guarantee now names this case.
- **Test:** `TestUploadThatAPurgeOvertakesIsErased` in `lfs`, and `TestPurgeTakesAnLFSObjectThatArrivesBeforeItsBan` in `maintain`.
