# Large requests were cut off in a line for memory that was moving

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** A failure of the project's own tests.
- **Showed:** On an overloaded machine, 58 of the 200 fetches of `TestSmallRequestsForLargeObjectsTakeTurns/Git` ended in "unexpected EOF".
  On two cores beside 30 busy loops, 102 did.
- **Cause:** A wait for memory ended after a minute by the clock, though the server was working through the line. So its own slowness
  cut off honest requests, whose answers had begun.
- **Fix:** For large requests, the minute begins again whenever an earlier claim is granted. Later claims that pass do not prolong it,
  so every wait still ends. A line that stands still for a minute is refused as before.
- **Test:** `TestLineForMemoryRefusesNobodyWhileItMoves` and `TestLaterClaimsDoNotProlongAWaitForMemory`. The first test named is unchanged, and passes beside those loops.
- **Cost:** In an overload, a large request may wait for longer than a minute where it was refused. What the waiting requests hold is bounded as before.
