# The backlog of a brief outage was turned away as an overload

2027-01-05. **Fixed.** Class: broken promise.

- **Showed:** In an independent check on an overloaded machine, an LFS clone that began just before an outage of 3 s failed 11 s after it, with a 5xx for its batch.
  The server was telling many that it was too busy. Whether the outage or the machine caused that one is not known.
  Staged under a fake clock, a server that was only half busy refused 48 operations after an outage of 5 s. At 85% it refused 417.
- **Cause:** The requests that waited for storage all go on at once, and new ones queue behind them. Flow control took any queue that lasts 2 s for an overload.
  And Git LFS gives up on a batch that gets a 503. A batch that had no memory for its body even got a 400.
- **Fix:** The monitor notes when calls to storage have had no answer for about a second. For a minute after that, a start waits for up to 20 s.
  A client whose `User-Agent` is Git LFS's is told "too busy" with 429 and `Retry-After`, and tries again.
- **Test:** `TestBacklogOfABriefOutageIsNotTurnedAway`, `TestOverloadIsTurnedAwayUnlessStorageWasLatelyOut` and `TestGitLFSIsTurnedAwayWithAStatusThatItRepeats`
  in `internal/server/flow`; `TestStockClientRepeatsABatchThatMeetsABusyServer` in `internal/server/lfs`.
- **Cost:** In that minute a real overload is refused after 20 s, not half a second, and its queue takes more memory. So it is on a store that takes about a second for every call.
  The backlog must still fit: a server has memory for about 3,000 waiting requests for each GiB of `--memory`, or 340 that need half a MiB each. One that is over 90% busy may not catch up in time.
