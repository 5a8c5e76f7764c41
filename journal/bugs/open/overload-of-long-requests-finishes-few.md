# Under an overload of clones, few finish before their clients give up

2027-01-10. **Partly fixed.** Class: broken promise.

- **Found by:** A run on separate machines: 13 servers of 8 cores were offered 6,000 pushes and 75 sparse checkouts a second, each of which then took about 1.6 s of a processor.
- **Showed:** 6,422 of 6,750 checkouts timed out at 30 s, where the servers could have finished about a third. None was refused. In three servers' logs, a fetch of over 10 s had waited 20 to 22 s for a processor,
  up to 1.2 s for the link, and had worked for 0.6 to 1.1 s. Beside them 3.5% of pushes were refused.
- **Cause:** Only an operation's first request is refused, and only if its first turn is late. That turn ranks as 8 ms of use, so it passes every long request, however many are waiting.
  Among those, the one that has used least goes first. So all advance together, and with a steady overload none gets to its end. The quarter for the oldest goes to the one whose client is about to leave.
  The link's queue has the same order.

  Pushes are refused by their processors' credit, which does not ask who is using those. They pass the checkouts in the queue, but wait for running turns, and for the log's work, which takes none.
  Nearly all sampled refusals were the primary's, which also folded and wrote the snapshot pack: 23% of its pushes, against 0.2% and 3% on two others. A push there waited 152 ms for a processor, against 40 and 61.
  Which of the credits was short is not logged, so that part is inferred.
- **Tried:** [That run's checkouts now cost far less.](../fixed/checkouts-after-an-import.md) These ways were reasoned about, and not built:
  - In order of arrival, each would begin just before its client leaves. A clone of gigabytes would also hold up its account's shorter ones.
  - To refuse a start while long requests are waiting would refuse the account's small fetches too, since nothing tells them apart then.
  - To refuse a request as it becomes long, before its first byte, is the likeliest fix. But Git has no deadline and repeats no 503, so a burst of clones that all succeed today would fail. It needs a measure of a lasting overload, as pushes have.
- **Fix:** Nothing is refused, since the clients themselves tell of a lasting overload. Once those of a token leave long requests that have mostly waited, its newest long request is chosen, and chosen ones get 7 of 8 long turns until they end.
  Small requests still go first. A request whose client has outlasted the others gets a third of those turns. The link's queue has the same rule. A burst whose clients wait is served as before.

  | under a fake clock, at twice the capacity | finished of 400, where 200 could be |
  |---|--:|
  | before | 31 |
  | whichever has come furthest with half of its time left, with 3 of 4 turns; with 15 of 16 | 102; 138 |
  | **the newest, which then stays chosen, with 7 of 8;** with 15 of 16 | **168;** 175 |

  Without a mark that stays, a third of those that were chosen aged out half done.
- **Cost:** In such an overload, a request of the same token that needs 10 to 50 ms has the same odds as the long ones. Before, it finished.
- **Left:** Tokens get equal shares, so with a token for each checkout all still advance together, and 20 finish. To choose among siblings would give up that promise.
- **Test:** `TestOverloadOfLongRequestsFinishesWhatItCan` and `TestSmallAndPatientRequestsGoOnWhileOthersGiveUp` in `flow`. `TestOverloadOfLongRequestsOfManyTokensFinishesWhatItCan` is expected to fail.
