# Two servers with slow reads broke off pushes to the healthy ones

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [rivals on a slow store](slow-store-makes-rivals.md), which caused it.
- **Showed:** The reads of two servers in five took 3.5 s. Pushes went only to healthy servers, and 6 of 360 ended as unknown: those to a repository that ranked the slow two first.
- **Cause:** A committer that said that its reads were slow got 6 s in place of 2. Two of them used up a push's 12 s.
- **Fix:** A committer again tells only of its writes. The receiver allows more for reads only if its own are slow, which tells a slow store from a slow peer. All 360 were taken.
- **Test:** `TestCommittersWhoseOwnReadsAreSlowAreLeftInTime` in `commit`.
