# A change for a thirty-third queue was dropped

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** The manual, which admitted it.
- **Showed:** With the queues of 32 branches at work, a change for another was dropped, though it had passed.
- **Cause:** The bound on the manifest was a bound on landings.
- **Fix:** Such a change waits, in a row, until a queue has nothing left.
- **Cost:** It waits for as long as all 32 stay at work. It binds from level 10.
- **Test:** `TestALandingWaitsForRoomForItsQueue` in `wal`.
