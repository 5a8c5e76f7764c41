# After a restart, a server did not serve its copy of a lost pack

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that keeps that copy](restart-evicts-the-only-copy.md).
- **Showed:** The bucket lost a pack of 4 MiB, or its end. Clones worked until the server restarted, and then failed, though its cache had the whole pack.
- **Cause:** A pack is opened by its tail, which was read only from a peer or the bucket.
- **Fix:** A tail that the bucket has lost is read from the cache's file, and checked against its link.
- **Test:** `TestCachedCopyOfALostPackIsServedAfterARestart` in `maintain`.
