# A server with no peers never landed a push, and a committer could pause for too long

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** A distant server's pushes ended as unknown while other servers won in turn. So did some in a cluster of 150 parts, and some beside a winner that could swap and not list.
  After slow writes, a committer whose swaps got no answer tried none for up to 48 s.
- **Cause:** A loser leaves its entries in a marker, and waits for as long as the log moves. But a winner that had peers listed markers only by its fourth win, and had no other way to find one.
  A swap's timeout began at three writes, and doubled four times.
- **Fix:** Markers are listed after every win. One that has waited for 2 s is also named under one fixed key, which a winner reads if its listing fails or takes 2 s. A swap's timeout stops doubling at 6.4 s.
- **Test:** `TestDistantServerIsAdoptedByWinnersThatTakeTurns`, `TestEveryPushLandsInAClusterOfManyParts`, `TestWinnerThatCannotListStillAdopts` and
  `TestSlowWritesAndThenUnansweredSwapsDoNotPauseACommitterForLong` in `commit`.
- **Cost:** One listing for each change to a quiet repository, which nothing waits for.
