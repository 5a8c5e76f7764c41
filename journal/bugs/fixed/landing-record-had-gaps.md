# The record of landings had gaps, and a false refusal

2027-01-09. **Fixed.** Class: wrong answer. None was released.

- **Found by:** An independent check.
- **Showed:** A repeat was merged again: below level 9, after a force-push had been undone; if its first landing was made as the level rose, or by a server that had yet to learn of that; and within one stack, if the repository already had the squash. For some seconds after a raise, a repeat changed nothing but said "Landed". A fork of one branch refused any source that was older than the fork.
- **Cause:** The search of events ended at the first low value. A stack's format was read twice, and the first event of format 9 was taken for the end of format 8. A stack knew its commits only by the objects that it added.
- **Fix:** The search ends at a value that the branch moved forward to, and still has. A stack leaves only in the format that it was made for, and a landing of format 8 reopens the search. A receiver that has found a repeat says so. A fork asks its parent.
- **Test:** `TestLandingFromBeforeFormat9IsKnownAfterARestore`, `TestLandingIsKnownWhereverTheLevelIsRaised`, `TestLandingOfAServerThatHasYetToLearnOfARaiseIsUnrecorded`, `TestRepeatSaysSoThoughItsStackerHasYetToLearnOfARaise`, `TestStackKnowsARepeatOfASquashThatIsAlreadyStored`, `TestForkOfOneBranchAsksItsParentWhatHasLanded`.
