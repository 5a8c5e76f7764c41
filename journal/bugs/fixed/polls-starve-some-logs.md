# The same few logs got all of a server's polls

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of receivers' records and the shorter loop](../../reviews/receivers-records.md). It was never released.
- **Showed:** With 60 logs watched on a server that had no peer, 10 were polled and 50 never were. A push that another server has adopted learns its verdict only by a poll, so it would have ended as unknown.
- **Cause:** A server makes 100 polls a second, and a log that finds none left tries again in 100 ms. So it always comes at the same place behind the same others.
- **Fix:** A watched log that has had no news for 2 s is polled in any case. A reservation for each log would be fair too, but one whose pushes have ended cannot be given back, so under overload the line would only grow.
- **Test:** `TestEveryWatchedLogIsPolledInTime` in `propose`.
- **Cost:** Under overload, one more read in 2 s for each log whose pushes wait that long.
