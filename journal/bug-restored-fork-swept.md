# A fork that was put back was destroyed by its parent's sweep

2027-01-05. **Fixed.** Class: lost data.

- **Showed:** A purged fork was put back from a backup, verified and pushed to. Its parent's next sweep took the packs that it borrowed.
- **Cause:** Its hold had been released, and nothing took it again.
- **Fix:** A fork makes sure of its holds before its first push and in each collection, and copies what is not held. `verify` reports a lost
  hold. A server that missed both the purge and the return trusted its earlier look, so it looks again after any pause of 2 s between
  pushes.
- **Test:** `TestForkThatLostItsHoldCopiesWhatItBorrows`, `TestForkIsPutBackAtEveryStepOfItsParentsLastCollection` and
  `TestServerThatMissedAForksPurgeAndReturnStillMakesItSafe` in `internal/repo/maintain`.
- **Cost:** A push to a fork that has had none through that server for 2 s first reads each ancestor's index, and fails if it cannot.
