# On a slow store, healthy servers gave up on each other and broke off pushes

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the log and its forks.
- **Showed:** Three servers reached each other, and the store's reads took 1.1 s. 24 of 150 pushes ended with an unknown outcome. With writes of 2 s it was 46, and of pushes of 200 KB it was 102.
- **Cause:** A receiver left its committer after a fixed time, and the next became its rival. A first fix added time if the receiver's reads were slow, which [failed other pushes](two-slow-committers.md). And a write of 2 s took 3 or 5, since every first attempt was given up after 1 s.
- **Fix:** [The sender times the store itself, and leaves only a committer that does much worse.](../../decisions/progress.md) The first attempt of a small read or write has half as long again as the last two took.
- **Test:** `TestCommitterIsWaitedForIfEveryWriteIsVerySlow`, `TestReceiverWithSlowReadsLeavesTwoSlowerCommittersInTime` and `TestOnlyTheFirstPushWaitsForACommitterWhoseLinkIsSlow` in `commit`; `TestCallsToAStoreThatIsAlwaysSlowAreSentOnce` in `retry`.
- **Cost:** While its calls take over a second, a server writes, reads and deletes a small file every 2 s. On a slow store a stuck committer is left later.
- **Still open:** [Commits that race for one branch are refused on such a store.](../open/slow-store-refuses-racing-commits.md)
