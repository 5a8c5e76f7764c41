# A fork that is put back while its hold is being narrowed loses the released files

2027-01-08. **Fixed.** Class: lost data.

- **Found by:** Reading, while checking the fix for [a stale copy of a hold](copy-vouches-for-swept.md).
- **Showed:** The parent's collection asked a fork what it still used. The fork's older index was then put back by hand, and it acknowledged a push, since its hold was still whole.
  The release landed, the sweep took the parent's ref table, and the fork could not be read.
- **Cause:** A hold is narrowed on one reading of the fork, which comes before the release. A hold that is released whole is safe, since the fork is asked again once its copy is deleted.
- **At first:** No fix. Stop the servers before putting an index back. A release needs two phases: stop vouching for the files, read the fork again, and only then let them go.
  That would be a third state of a hold in the log, on a mechanism that has had several patches. It belongs in what replaces holds.
- **Fix:** [Pins](../../decisions/pins.md) are closed before their members are read, and a push makes a closing pin live again, so the swap that would narrow it fails.
- **Test:** `TestForkIsPutBackAtEveryWriteOfTheCollectionThatNarrowsItsPin` in `maintain`.
