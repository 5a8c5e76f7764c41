# On a slow store, healthy servers gave up on each other and broke off pushes

2027-01-06. **Partly fixed.** Class: broken promise.

- **Found by:** An independent tester of the log and its forks.
- **Showed:** Three servers reached each other, and the store's reads took 1.1 s. 24 of 150 pushes ended with an unknown outcome, where one server alone took them all. With writes of 2 s it was 46, against 6.
- **Cause:** A receiver leaves its committer after 2 s, unless that says that its writes are slow. But a commit waits for reads too. So a committer that was working was left, and the next became its rival.
- **Fix:** The receiver also waits if its own last three small reads were slow. Nor does a committer with slow reads take a short silence of the store for a cut link.
  At first the committer's reads counted, which [broke off other pushes](../fixed/two-slow-committers.md).
  **Still open:** with reads of 1.1 s the median push takes 7 s, and on a busy machine up to 5 of the 150 still ended as unknown, in four runs of six.
  **So are** writes of about 2 s. The first has not ended when the receiver asks, so the committer looks like one that is stuck. Later it is given 6 s, and a commit takes up to 8.
  To give it 8 s changed nothing: 51 pushes failed. Never to leave a committer that says it is slow brought that to 10 and 11. It was not kept, since a committer whose own link is slow would then fail pushes that the next would take.
  **A new fault of this fix is open too.** An independent tester of it ran five servers. The receiver's reads took 0.8 s, those of two committers 3.5 s, and two servers were healthy. 4 to 6 of 180 pushes ended as unknown, and none at `dcdfa21`.
  The receiver gives each committer in turn 2 s and four of its own reads: twice 5.2 s of a push's 12. Nothing is lost, and none failed with one slow committer or with a receiver at 0.4 s.
  The fix is kept, since the old bug was worse. [Two changes](../../decisions/failover-in-a-fleet.md#what-stays-open) each mend this case and harm another.
  On format 4, with one server's writes slowed, [5% of the pushes to another ended as unknown](../../reviews/checked-by-testers.md). That was not staged again.
- **Test:** `TestCommitterIsWaitedForIfEveryonesReadsAreSlow` in `commit`. `TestCommitterIsWaitedForIfEveryWriteIsVerySlow` and `TestReceiverWithSlowReadsLeavesTwoSlowerCommittersInTime` are expected to fail.
- **Cost:** A server whose last reads were slow leaves a committer that is stuck after up to 6 s in place of 2.
