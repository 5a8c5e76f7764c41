# On a slow store, healthy servers gave up on each other and broke off pushes

2027-01-06. **Partly fixed.** Class: broken promise.

- **Found by:** An independent tester of the log and its forks.
- **Showed:** Three servers reached each other, and the store's reads took 1.1 s. 24 of 150 pushes ended with an unknown outcome, where one server alone took them all. With writes of 2 s it was 46, against 6.
- **Cause:** A receiver leaves its committer after 2 s, unless that says that its writes are slow. But a commit waits for reads too. So a committer that was working was left, and the next became its rival.
- **Fix:** The committer also says so if its server's last three small reads were slow. Nor does it then take a short silence of the store for a cut link. All 150 pushes were taken, and no committer was left.
  **Still open:** writes of about 2 s. The first has not ended when the receiver asks, so the committer looks like one that is stuck. Later it is given 6 s, and a commit takes up to 8.
  To give it 8 s changed nothing: 51 pushes failed. Never to leave a committer that says it is slow brought that to 10 and 11. It was not kept, since a committer whose own link is slow would then fail pushes that the next would take.
- **Test:** `TestCommitterWhoseReadsAreSlowIsWaitedFor` in `commit`. `TestCommitterIsWaitedForIfEveryWriteIsVerySlow` is expected to fail.
- **Cost:** A committer that is stuck, and whose last reads were slow, is left after up to 6 s in place of 2.
