# Under overload peers left a working committer, and outcomes were unknown

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** [Runs on separate machines](../../measurements/rates.md), and [of many forks](../../decisions/cheap-forks.md#what-is-left).
- **Showed:** At three times their peak, twelve servers made no swap for seconds, and left 9,652 outcomes unknown in 20 s. On one machine, peers left their committer thousands of times a run.
  **The stall itself never showed on one machine,** in three attempts, so the fix has not been tried where the bug was seen. Clients that post without listing did overrun four servers: they waited 30 s, until the generator had no sockets.
- **Cause:** The watchdog doubled its patience only once for one slow peer, and gave up a peer for one late ping even while its calls were being answered. A call had 2 s, whatever its committer was doing, and a verdict 12 s.
  A POST was never refused for overload. And a push that had waited a second for its verdict could be cut off for a later one's memory.
- **Fix:** [A sender stays with a committer that shows progress, and a verdict is awaited while the log moves.](../../decisions/progress.md) A POST is refused once twice the window is in progress. A waiting push does not lose its memory to its own account.
- **Test:** `TestCommitterThatIsShortOfProcessorsIsNotLeft` and `TestCommitterThatGetsOnIsWaitedForButNotForEver` in `commit`, `TestPeerThatAnswersCallsIsNotGivenUpForAPing` in `cluster`, `TestPushesThatNeverListAreBoundedToo` and `TestPushThatAwaitsItsVerdictIsNotCutOffForALaterOnesMemory` in `flow`.
  The first replaces an expected failure of that name, which forbade leaving at the very first late ping. Nothing tells that from a pause, so it now allows the first three pushes of 60 to leave.
- **Cost:** A committer that is paused during an overload, or within 30 s of one, is left after up to 4 s. One that alone is starved is still left by peers that refuse nothing. Refusals still take processor time, so an overloaded cluster finishes less than its peak.
