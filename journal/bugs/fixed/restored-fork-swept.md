# A fork that was put back was destroyed by its parent's sweep

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** Known from an earlier round.
- **Showed:** A purged fork was put back from a backup, verified and pushed to. Its parent's next sweep took the packs that it borrowed.
- **Cause:** Its hold had been released, and nothing took it again.
- **Fix:** A fork makes sure of its holds before its first push and in each collection, and copies what is not held. `verify` reports a lost
  hold. A server that missed both the purge and the return trusted its earlier look, so it looks again after each push is in the log, and
  before it answers. (A look after any pause of 2 s missed a server that was paused in mid-push.) An undelete of a fork that had lost its hold
  took a new one, on files that were gone or going. Now it copies them, or refuses if they are gone.
- **Tests at the time:** `TestCommitToAForkThatWasPutBackOutlivesItsParent` in `server` knows no mechanism.
  `TestForkThatLostItsPinIsMadeSafe`, `TestForkIsPutBackAtEveryStepOfItsParentsLastCollection`,
  `TestServerThatMissedAForksPurgeAndReturnStillMakesItSafe`, `TestForkThatIsPurgedAndPutBackUnderAPushIsMadeSafe` and
  `TestDeletedForkThatWasPutBackIsUndeletedWholeOrNotAtAll` in `internal/repo/maintain`.
- **Test:** `TestCommitToAForkThatWasPutBackOutlivesItsParent`, `TestForkThatLostItsPinIsMadeSafe`, `TestForkIsPutBackAtEveryStepOfItsParentsLastCollection`, `TestDeletedForkThatWasPutBackIsUndeletedWholeOrNotAtAll`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
- **Cost:** Every push to a fork then reads the fork's index and each ancestor's, one after another; pushes that end together share the reads.
  If it cannot, its outcome is unknown, and later ones are refused. Nothing guards a fork that was put back until it is pushed to, collected,
  forked or undeleted, since no server knows of it.
