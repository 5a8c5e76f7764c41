# Under an overload of clones, few finish before their clients give up

2027-01-10. **Open.** Class: broken promise.

- **Found by:** A run on separate machines: 13 servers of 8 cores were offered 6,000 pushes and 75 sparse checkouts a second, each of which then took about 1.6 s of a processor.
- **Showed:** 6,422 of 6,750 checkouts timed out at 30 s, where the servers could have finished about a third. None was refused. In three servers' logs, a fetch of over 10 s had waited 20 to 22 s for a processor,
  up to 1.2 s for the link, and had worked for 0.6 to 1.1 s. Beside them 3.5% of pushes were refused.
- **Cause:** Only an operation's first request is refused, and only if its first turn is late. That turn ranks as 8 ms of use, so it passes every long request, however many are waiting.
  Among those, the one that has used least goes first. So all advance together, and with a steady overload none gets to its end. The quarter for the oldest goes to the one whose client is about to leave.
  The link's queue has the same order.

  Pushes are refused by their processors' credit, which does not ask who is using those. They pass the checkouts in the queue, but wait for running turns, and for the log's work, which takes none.
  Nearly all sampled refusals were the primary's, which also folded and wrote the snapshot pack: 23% of its pushes, against 0.2% and 3% on two others. A push there waited 152 ms for a processor, against 40 and 61.
  Which of the credits was short is not logged, so that part is inferred.
- **Tried:** [That run's checkouts now cost far less.](../fixed/checkouts-after-an-import.md) The order is unchanged. These ways were reasoned about, and not built:
  - In order of arrival, each would begin just before its client leaves. A clone of gigabytes would also hold up its account's shorter ones.
  - To refuse a start while long requests are waiting would refuse the account's small fetches too, since nothing tells them apart then.
  - To refuse a request as it becomes long, before its first byte, is the likeliest fix. But Git has no deadline and repeats no 503, so a burst of clones that all succeed today would fail. It needs a measure of a lasting overload, as pushes have.
- **Test:** `TestOverloadOfLongRequestsFinishesWhatItCan` in `flow`, which is expected to fail. At twice the capacity, 31 of 400 finish, where 200 could.
