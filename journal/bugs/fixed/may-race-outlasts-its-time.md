# In a quiet repository, a request that may race never grew old

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent tester of the core.
- **Showed:** A proxy held a commit that our client had given up. It overwrote a file that was written 45 s later. A deletion did the like.
- **Cause:** Its age was that of its position. On a quiet log the 30 s began only with the next write.
- **Fix:** The clients repeat the `Date` of their last answer in `Kedge-Seen-At`. 30 s after that, the position binds a commit or a deletion.
- **Not chosen:** To count from the position's own entry would refuse the first racing commits after each lull. The client's clock may be wrong by far more than a server's.
- **Cost:** A server whose clock is 30 s ahead of the one that gave the date refuses commits that lose a race for a file.
- **Test:** `TestPositionBindsWhateverHeadersComeWithIt` and `TestCallThatWasGivenUpPassesNoNewerChange`. The header has since gone: see [named positions](../../decisions/name-what-was-seen.md).
