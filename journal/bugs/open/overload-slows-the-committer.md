# Under overload peers left a working committer, and outcomes were unknown

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** [Runs on separate machines](../../measurements/rates.md), and [of many forks](../../decisions/cheap-forks.md#what-is-left).
- **Showed:** At three times their peak, twelve servers made no swap for seconds, and left 9,652 outcomes unknown in 20 s. On one machine, peers left their committer thousands of times a run.
  **The stall itself never showed on one machine,** in three attempts, so the fix has not been tried where the bug was seen. Clients that post without listing did overrun four servers: they waited 30 s, until the generator had no sockets.
- **Cause:** The watchdog doubled its patience only once for one slow peer, and gave up a peer for one late ping even while its calls were being answered. A call had 2 s, whatever its committer was doing.
  A POST was never refused for overload. And a push that had waited a second for its verdict could be cut off for a later one's memory.
- **Fix:** [A sender stays with a committer that shows progress.](../../decisions/progress.md) A POST is refused once twice the window is in progress. A waiting push does not lose its memory to its own account.
- **Second fix:** 2027-01-10. [Credits](../../decisions/credits.md) replace the window, a refused POST keeps its connection, and a server that refuses pushes waits 0.5 s for a ping from the start.
- **Left:** Refusals still take processor time, so an overloaded cluster finishes less than its peak.
  [A refusal's p99 is over 50 ms, and a long overload was slow to clear.](../../decisions/credits.md#figures)
- **On separate machines,** [three times the peak left no outcome unknown,](../../measurements/full-size-of-format-9.md#thousands-of-pushes) and 78% of the peak was accepted. But ten minutes at 20,000 a second left 2,490 unknown, while hosts withheld processors from some servers.
  [That is fixed,](../fixed/slow-replica-leaves-outcomes-unknown.md) and so are [most late refusals.](../../decisions/what-an-overload-costs.md) The lower rate is left, and a storm of handshakes.
- **With those fixes,** [ten minutes at 20,000 a second still left 950 unknown,](../../measurements/where-the-time-goes.md#thousands-of-pushes) in one stall. When some of a bucket's stores seem to have filled, pushes were not refused, and 532,074 were unknown. The peak of four servers may also have fallen.
- **At format 10,** [four servers took 6,000 of 37,200 a second](../../measurements/the-tail-at-full-size.md#at-the-limits), where they had taken 7,000 of 12,400. On 400, an overload [drew a storm on a slow store](../fixed/slow-store-draws-a-storm.md).
- **Third fix:** 2027-01-10. With 2,000 repositories and clients that repeat after 100 ms, each moment of full credit let in a thousand pushes a server, and 1,127 outcomes were unknown in two minutes. In a lasting overload the pushes in progress now have a credit too.
  [That left none in 70 s,](../../measurements/overloads-on-six-cores.md) but a host that takes away most of the processors still left some. With clients that repeat, the rate that is accepted falls as the run goes on.
- **Test:** `TestMomentOfFullCreditInAnOverloadLetsInNoCrowd` in `flow`; `TestCommitterThatIsShortOfProcessorsIsNotLeft`, `TestOnsetOfAnOverloadMakesNoRival` and `TestCommitterThatFallsBehindIsKeptBusyAndItsWaitsShort` in `commit`; `TestOverloadKeepsTheProcessorsBusyAndItsWaitsShort` and `TestRefusedPostKeepsItsConnection` in `flow`.
  `TestServerThatStallsLearnsItsVerdictFromTheCommitter` in `server` is expected to fail: a receiver whose store stalls leaves an outcome unknown that its committer knows.
  The committer's word would not do, since it may use another store: no push is acknowledged until its own server has seen it in the bucket. A server that lags now [leaves its balancer](../fixed/starved-server-stays-ready.md), so only the pushes of its first seconds are at risk.
  No test shows the lower rate, since a fake clock charges nothing for a refusal.
