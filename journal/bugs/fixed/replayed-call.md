# Calls between servers could be recorded and replayed

2027-01-05. **Fixed.** Class: security.

- **Found by:** The independent check at the start of the round.
- **Showed:** In an older build, replays of a deletion made a third of the pushes to the name's next repository fail. Pushes
  had since come to outlast that, but each replay was still handled.
- **Cause:** Calls were held to be harmless to repeat, but an entry that closes a generation does so whatever its verdict.
- **Fix:** A call has a number under its MAC, and the callee takes each number once. Its key is tied to the run of both
  servers, so a restart does not revive it. An honest call that is refused for its number is sent anew.
- **Test:** `TestReplayedCallIsNotHandledAgain` in `cluster`.
- **Cost:** 8 KiB for each peer, and a header in each call.
