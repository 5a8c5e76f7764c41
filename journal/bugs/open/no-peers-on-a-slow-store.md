# On a slow store, a server that reaches no peer can fail pushes

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** Eight servers with no peers, under a fake clock, at a second a write: 38 of 6,000 pushes missed their 12 s. After a first fix, four processes still left 117 of 150 unknown at 3.5 s a write.
- **Cause:** The winner made no swap while it wrote a record of what it had adopted, so another won, and adoption began again. And a push that is announced and adopted takes five or six writes, but has 12 s.
- **Fix:** On a slow store every winner goes on listing markers for three writes' time, and while it finds any its swaps do not pause.
- **Tried:** A newcomer that listed markers before its first swap, and yielded if there were any, did no better. A wait of up to 45 s left none unknown, but [broke a promise](../fixed/verdict-outlasts-its-promise.md), and was undone.
- **Left:** Of 150 pushes on four processes, [9 end unknown at 2 s a write, and 54 at 3.5 s](../../decisions/progress.md#with-the-12-s-back). Such servers also [race for a branch on which they all land](slow-store-refuses-racing-commits.md).
- **Test:** `TestWinnerOnASlowStoreAdoptsALateMarkerWithoutAPauseInItsSwaps` in `commit`. `TestServerWithoutPeersCommitsInTimeWhereOthersDo` is expected to fail at 3.5 s a write.
- **Cost:** Only while a write takes 200 ms or more, about nine listings follow a quiet push.
