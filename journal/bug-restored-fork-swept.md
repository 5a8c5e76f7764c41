# A fork that was put back was destroyed by its parent's sweep

2027-01-05. **Fixed.** Class: lost data.

- **Showed:** A purged fork was put back from a backup, verified and pushed to. Its parent's next sweep took the packs that it borrowed.
- **Cause:** Its hold had been released, and nothing took it again.
- **Fix:** A fork makes sure of its holds before its first push and in each collection, and copies what is not held. `verify` reports a lost
  hold.
- **Test:** `TestForkThatLostItsHoldCopiesWhatItBorrows` and `TestForkIsPutBackAtEveryStepOfItsParentsLastCollection` in
  `internal/repo/maintain`.
