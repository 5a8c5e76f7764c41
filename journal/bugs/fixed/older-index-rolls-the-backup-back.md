# An older index rolled the backup back

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** After an older index was put back in the source, the next pass took five acknowledged commits out of the copy, and said that it had every change.
- **Cause:** The copier never compared the source's log with the copy's.
- **Fix:** It replaces an index only with one whose log continues it. [The decision](../../decisions/copy-never-gets-worse.md) says how it tells.
- **Test:** `TestCopyNeverGetsWorse`, `TestRollbackIsNoticedHoweverFarTheLogHasGoneOn`.
- **Cost:** One more read for each changed repository.
