# Three faults that cost time

2027-01-09. **Open.** Class: broken promise.

- **Found by:** Runs on separate machines, and a review of landings.
- **Showed:** While a zone reaches the store but no peer, [pushes take half as long again](../../measurements/full-size.md#faults). An agent that [keeps cancelling ready landings](../../decisions/checks.md) delays others on that branch. [The primary reads and writes every byte](../../decisions/bytes-leave-the-log.md) of a repository's small pushes, so its link caps their rate.
- **Cause:** Each follows from the design, as its link explains.
- **Tried:** Nothing, since no answer is wrong.
- **Test:** `TestServerWithoutPeersWaitsForAsFewSwapsAsOthers` in `commit` is expected to fail, for the first: a push with no peers waits for six swaps, and one with peers for two. The other two have none.
