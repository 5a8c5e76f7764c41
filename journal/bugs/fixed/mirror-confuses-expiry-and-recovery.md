# A mirror cannot always tell what its source has let expire from what it has lost

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the fixes to mirrors and landings, on 15de523e.
- **Showed:** [The fix for a recovered source](mirror-follows-a-recovered-source.md) held a deletion that was older than the source's window, since `'*'` keeps no position for a small repository. It took 27 s for 2,000 deletions. And a second work folder, whose position was older than the backup, still dropped the lost pushes.
- **Cause:** The source's log shows neither an expired value nor a lost one. Only the position that was last copied tells them apart, and only a work folder has that.
- **Fix:** The mirror no longer asks. Kedge keeps each value that it deletes or rewinds, whether the source expired it or lost it. See [the decision](../../decisions/mirror-destroys-nothing.md).
- **Test:** `TestMirrorKeepsWhatARecoveredSourceHasLost` and `TestMirrorCopiesADeletionThatHasExpired` in `lab/e2e`.
