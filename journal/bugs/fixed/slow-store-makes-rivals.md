# On a slow store, healthy servers gave up on each other and broke off pushes

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the log and its forks.
- **Showed:** Three servers reached each other, and the store's reads took 1.1 s. 24 of 150 pushes ended with an unknown outcome. With writes of 2 s it was 46, and of pushes of 200 KB it was 102.
- **Cause:** A receiver left its committer after a fixed time, and the next became its rival. A first fix added time if the receiver's reads were slow, which [failed other pushes](two-slow-committers.md). And a write of 2 s took 3 or 5, since every first attempt was given up after 1 s.
- **Fix:** [The sender times the store itself, and leaves only a committer that does much worse.](../../decisions/progress.md) The first attempt of a small read or write has half as long again as the last two took.
- **Test:** `TestCommitterIsWaitedForIfEveryWriteIsVerySlow`, `TestReceiverWithSlowReadsLeavesTwoSlowerCommittersInTime` and `TestOnlyTheFirstPushWaitsForACommitterWhoseLinkIsSlow` in `commit`; `TestCallsToAStoreThatIsAlwaysSlowAreSentOnce` in `retry`.
  `TestBriefPauseOnASlowStoreCostsNoVerdict` in `commit` is of the second fix.
- **Cost:** While its calls take over a second, a server writes, reads and deletes a small file every 2 s. On a slow store a stuck committer is left later.
- **After that:** One late ping still made a rival, whose push then needed five or six writes. Of five runs with pushes of 200 KB at 2 s a write, four left none unknown. One, on cores that a build was using, left 40 of 150; it was not traced.
  A wait of up to 45 s left none, but [broke a promise](verdict-outlasts-its-promise.md). [Commits that race for one branch fail on such a store too.](../open/slow-store-refuses-racing-commits.md)
- **Second fix:** 2027-01-10. [A sender withdraws no call, and sends its parcel to a committer that has come back.](../../decisions/parcels.md) A pause still makes a rival for a moment, but no push waits for that to be adopted.
