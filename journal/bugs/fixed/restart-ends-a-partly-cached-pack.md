# After a restart, a server did not serve its part of a lost pack

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools, on 9bc05f7a.
- **Showed:** A file from a lost pack of 40 MB got 500, though the cache had its bytes.
- **Cause:** A pack is opened by its tail. The disk had only the part of that which follows the last block, unless that block was cached too.
- **Fix:** With a pack's first block, the disk gets its whole tail.
- **Test:** `TestCachedPartOfALostPackIsServedAfterARestart`. It fails without the fix.
