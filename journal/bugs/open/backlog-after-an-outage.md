# The backlog of a brief outage was turned away as an overload

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** In an independent check on an overloaded machine, an LFS clone that began just before an outage of 3 s failed 11 s after it, with a 5xx for its batch.
  The server was telling many that it was too busy. Whether the outage or the machine caused that one is not known.
  Staged under a fake clock, a server that was only half busy refused 48 operations after an outage of 5 s. At 85% it refused 417.
- **Cause:** The requests that waited for storage all go on at once, and new ones queue behind them. Flow control took any queue that lasts 2 s for an overload.
  And Git LFS gives up on a batch that gets a 503. A batch that had no memory for its body even got a 400.
- **Fix:** The monitor notes when calls to storage have had no answer for about a second. For a minute after that, a start waits for up to 20 s.
  A client whose `User-Agent` is Git LFS's is told "too busy" with 429 and `Retry-After`, and tries again.
- **Second fix:** That was not enough. At 90% busy, in a longer staging, the queue never emptied, and a tenth of all operations were refused for as long as the load lasted.
  The pace at which a backlog is let in left the processors idle for a sixth of the time, and the minute ran out. Now that pace is much quicker after an outage,
  pushes keep their place in the order of arrival, and the longer wait lasts until the queue is empty or has turned one away. A server that is 99% busy refuses none.
  Requests that were waiting for storage were also cut off after a second, if later ones of their token needed their memory. In that minute they now have 10 s, and the later ones wait for up to 20 s,
  unless [they are waiting for each other](../fixed/backlog-jams-memory.md).
- **Tried, and undone:** In 99288e9a, for 10 s after an outage, a request that found five eighths of the pool taken got at once all that it could need. A server of 512 MiB then refused none of 3,000, where it had refused 627.
  But long polls took that room and did not end. An independent check had 600 of them on 256 MiB, and outages of 1.6 s failed requests that had succeeded before.
- **Left:** Every request that has begun takes 64 KiB, so a server holds about 3,000 for each GiB of `--memory`. With more, none has room to go on, and some are cut off.
  So it is with about 600 that each take half a MiB in several steps.
  An account that holds most of the memory also still loses requests to another. Memory and sockets are finite, so some backlog is always too large.
- **Test:** `TestBacklogOfABriefOutageIsNotTurnedAway`, `TestNearlyFullServerClearsTheBacklogOfABriefOutage`, `TestBacklogOfABriefOutageWaitsForMemory`,
  `TestOverloadThatFollowsAnOutageIsSoonTurnedAwayAgain`, `TestOverloadIsTurnedAwayUnlessStorageWasLatelyOut` and `TestGitLFSIsTurnedAwayWithAStatusThatItRepeats`
  in `internal/server/flow`; `TestStockClientRepeatsABatchThatMeetsABusyServer` in `internal/server/lfs`.
  `TestBacklogOfMoreRequestsThanMemoryHoldsIsNotTurnedAway` is expected to fail.
- **Cost:** In that minute a real overload is refused after 20 s, not half a second, and its queue takes more memory. So it is on a store that takes about a second for every call.
  A server that is only just overloaded can keep a queue of up to 20 s for many minutes after an outage, and one that is over 95% busy a queue of 3 s.
