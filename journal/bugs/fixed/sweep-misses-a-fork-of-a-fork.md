# A sweep that was paused missed a fork of a fork

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** A developer, while following an independent tester's doubt about the fix for [a parent's loss](../fixed/parents-loss-stops-forks.md).
- **Showed:** A fork was made while its ancestor's log was damaged, so its hold was only a copy. A sweep of the mended ancestor listed that copy, and was paused.
  The fork was forked during more damage, and purged, and a second sweep deleted its copy. The first then deleted files that the new fork needed.
- **Cause:** The sweep lists the copies again once it has asked their forks. It passed over a copy that had vanished, and so had no fork to ask and no reason to list again.
- **Fix:** It was ended by [undoing the fix that caused it](../fixed/parents-loss-stops-forks.md): no fork is made until its holds are logged. The sweep of dcdfa21 never lists again, and had lost such a fork even with no second sweep.
  A hold is still only a copy after the ancestor's index is put back. So the copies are listed again whenever one has vanished, and once more if they fill over a page.
- **Test:** `TestForkOfAForkThatIsMadeAtAnyStepOfACollectionIsWhole` in `server` knows no mechanism.
  `TestForkOfAForkIsMadeAtEveryStepOfASweep` and `TestMemberIsNotMissedBetweenPages` in `maintain`. The first now puts the ancestor's index back.
- **Cost:** With 1,000 holds or more, each reading of the copies lists them twice.
