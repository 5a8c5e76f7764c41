# A damaged LFS object in an alternate stopped an import

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** A third independent check of the fixes to the mirror.
- **Showed:** Every import failed, though the clone had a good copy. This was a regression.
- **Cause:** Alternates were read first.
- **Fix:** Imports no longer look in them.
- **Test:** `TestImportPassesOverADamagedLFSObjectOfAnAlternate` in `internal/admin`.
