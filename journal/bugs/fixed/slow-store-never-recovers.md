# After an outage, a slow store was never used again

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** A store that took 1.2 s was served from, but not after an outage, for as long as requests kept coming.
- **Cause:** Only pings are sent to a store that is down. They were given up after 1 s, or when the request that waited for
  them was.
- **Fix:** A ping has the 9 s that any call has, and outlasts the request, or the check of readiness, that set it off.
- **Test:** `TestSlowStoreIsUsedAgainAfterAnOutage` in `bucket`.
- **Cost:** A server keeps up to 18 pings open to a store that hangs, not 2.
