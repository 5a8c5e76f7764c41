# A mirror cannot always tell what its source has let expire from what it has lost

2027-01-09. **Partly fixed.** Class: lost data.

- **Found by:** An independent check of the fixes to mirrors and landings, on 15de523e.
- **Showed:** [The fix for a recovered source](../fixed/mirror-follows-a-recovered-source.md) held a deletion that was older than the source's window, since `'*'` keeps no position for a small repository. It took 27 s for 2,000 deletions. And a second work folder, whose position was older than the backup, still dropped the lost pushes.
- **Cause:** The source's log shows neither an expired value nor a lost one. Only the position that was last copied tells them apart, and only a work folder has that.
- **Fix:** A source whose positions have never jumped has not been recovered, and is not asked. Any other is asked, 16 refs at a time, unless the work folder's position has expired.
- **Left:** For a source that was once moved or recovered, a pass with no position needs `--force` for an expired deletion. A pass whose position has expired, and is older than the backup, drops what another work folder had copied.
  A bucket that is rolled back by hand makes no jump, so a pass with no position drops what that has undone. A later check showed it.
- **Tried:** Trusting the work folder alone, which lost refs, and doubting every source, which held honest passes. A position in the target's log would end both, but needs a new format, and was not built.
- **Test:** `TestMirrorKeepsWhatARecoveredSourceHasLost` and `TestMirrorCopiesADeletionThatHasExpired` in `lab/e2e` fail without the fix. The second is expected to fail for a source that has moved. So is `TestLongIdleWorkFolderKeepsWhatARecoveredSourceHasLost`.
