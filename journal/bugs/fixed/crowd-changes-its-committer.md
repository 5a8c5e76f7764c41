# A crowd changed its committer every second, and three could take turns for ever

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestNewcomerLeavesACrowdToACommitterThatIsLate` failed 2 times in 1,240. While we looked for the cause, it also left pushes uncommitted for 10 s, about once in 400 runs.
- **Cause:** There were three. A newcomer guessed from the sizes of the last records whether they were a crowd's.
  A push that came as its server's yield ended had no marker yet, so it raced, and often won.
  And three committers could each win one swap that linked nothing, in turn. Each win reset the count of losses, and none ever settled a record.
- **Fix:** The index says whether it is a crowd's. After a yield, a server that finds such an index moving announces again, with a marker or without. A single win that links nothing no longer resets the losses.
- **Test:** That test, which then passed 4,000 runs, and `TestCommitterThatWinsOnlySwapsThatLinkNothingYields` in `commit`.
