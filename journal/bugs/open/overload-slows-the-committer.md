# Under overload peers left a working committer, and outcomes were unknown

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** [Runs on separate machines](../../measurements/rates.md), and [of many forks](../../decisions/cheap-forks.md#what-is-left).
- **Showed:** At three times their peak, twelve servers made no swap for seconds, and left 9,652 outcomes unknown in 20 s. On one machine, peers left their committer thousands of times a run.
  **The stall itself never showed on one machine,** in three attempts, so the fix has not been tried where the bug was seen. Clients that post without listing did overrun four servers: they waited 30 s, until the generator had no sockets.
- **Cause:** The watchdog doubled its patience only once for one slow peer, and gave up a peer for one late ping even while its calls were being answered. A call had 2 s, whatever its committer was doing.
  A POST was never refused for overload. And a push that had waited a second for its verdict could be cut off for a later one's memory.
- **Fix:** [A sender stays with a committer that shows progress.](../../decisions/progress.md) A POST is refused once twice the window is in progress. A waiting push does not lose its memory to its own account.
- **Left:** The stall and its unknown outcomes are not shown to be gone: that takes separate machines. A verdict [has only its 12 s](../fixed/verdict-outlasts-its-promise.md). Refusals still take processor time, so an overloaded cluster finishes less than its peak.
  On 18 servers that shared two cores, at four times their peak and with no fault, 121 outcomes of 19,000 were unknown. `61fd4104` had 4, and the build with the longer wait none. Those are single runs, and they vary: one of nearly the present build had 2.
  The window admits 128 pushes for each processor that a server thinks it has, which there is about 9 s of work.
  A working committer is still left as an overload begins, 296 times in the first 2 s of one run. One that alone is starved is left by peers that refuse nothing.
- **Test:** `TestCommitterThatIsShortOfProcessorsIsNotLeft` and `TestCommitterThatGetsOnIsWaitedForButNotForEver` in `commit`, `TestPeerThatAnswersCallsIsNotGivenUpForAPing` in `cluster`, `TestPushesThatNeverListAreBoundedToo` and `TestPushThatAwaitsItsVerdictIsNotCutOffForALaterOnesMemory` in `flow`.
  The first replaces an expected failure of that name, which forbade leaving at the very first late ping. Nothing tells that from a pause, so it now allows the first three pushes of 60 to leave.
  `TestRefusedPushMakesTheWatchdogPatient` in `server` follows a refusal from flow control to the watchdog.
  `TestOnsetOfAnOverloadMakesNoRival` in `commit` excuses no push, and is expected to fail. No test shows the stall or the lower rate, since a fake clock charges nothing for processors.
- **Cost:** [A committer that is paused during an overload, or just after one, is left late.](overload-slows-the-failover.md)
