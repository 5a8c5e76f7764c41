# A fork was acknowledged on a file that a restore of the bucket had removed

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of forks, and of what holds a file against a sweep](../../reviews/checked-forks.md).
- **Showed:** The bucket was put back after a fork had chosen its files and before its hold was copied. The fork was made, and its ref table was gone, so it could not be read.
  So it was if only the parent's index was put back, from before a sweep. And a fork could lack a record that the restored index carried, until its parent's next change.
- **Cause:** The first two came with [the fix for slow forks](../fixed/slow-forks-under-overload.md), which takes a replaced file for safe if its generation is open and the log continues the one that was forked.
  But a checkpoint takes no position, so a log from just before one continues it too. And a restore can open a generation again. The third is older: a parent uses such a record though the bucket lacks it.
- **Fix:** The fork's entry needs each replaced file, and each of the parent's latest records that it shares. So [those are seen before it is linked](restored-in-mid-push.md), or the fork begins again.
- **Test:** `TestForkThatOutlastsARollbackOfTheBucketIsWholeAndSeesNothingLater` in `server` knows no mechanism.
  `TestForkSharesNoTableOfACheckpointThatARestoreHasUndone`, `TestForkSharesNothingThatWasSweptBeforeItsParentsIndexWasPutBack` and `TestForkSharesNoRecordThatOnlyARestoredIndexHas` in `maintain`.
- **Cost:** A read of one byte for each such file, 64 at a time, beside the one for the hold's copy. Their keys are in the entry.
