# On a slow store, a server that reached no peer failed pushes

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** Eight servers with no peers, under a fake clock, at a second a write: 38 of 6,000 pushes missed their 12 s. After a first fix, four processes still left 117 of 150 unknown at 3.5 s a write.
- **Cause:** The winner made no swap while it wrote a record of what it had adopted, so another won, and adoption began again. And a push that is announced and adopted takes five or six writes, but had 12 s.
- **Fix:** On a slow store every winner goes on listing markers for three writes' time, and while it finds any its swaps do not pause. [A verdict is awaited while the log moves](../../decisions/progress.md), for up to 45 s. An outage stops the log, so it still ends a push within 15 s.
  A newcomer that listed markers before its first swap, and yielded if there were any, did no better.
- **Test:** `TestWinnerOnASlowStoreAdoptsALateMarkerWithoutAPauseInItsSwaps` in `commit`. `TestVerdictIsAwaitedWhileTheLogMoves` in `propose` replaces the expected failure at 3.5 s, which had its own limit of 12 s and no proposer. `TestLandingWhoseLifetimeEndsUnansweredIsRefused` in `land`.
- **Cost:** Only while a write takes 200 ms or more, about nine listings follow a quiet push. A server that reaches no peer and cannot write, while others can, says "unknown" after 45 s in place of 12.
- **Still open:** [Such servers race for a branch on which they all land.](../open/slow-store-refuses-racing-commits.md) At 2 s a write, a quarter of those landings were refused after 30 s or more.
