# A backup from before a purge could not be restored, even with its history rewritten

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** `kedge import --replace` said to rewrite the commits that point to a purged LFS object, though none did any more.
- **Cause:** An import uploads every file of the source's LFS folder, and one refusal ended it.
- **Fix:** It leaves out an object that the target has purged, unless a ref still reaches its pointer.
- **Test:** `TestBackupWithAPurgedObjectIsRestoredOnceNoCommitPointsToIt`.
