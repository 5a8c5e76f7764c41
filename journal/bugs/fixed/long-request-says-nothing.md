# A request that hung left nothing by which to find the cause

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** [The run at full size](../../measurements/full-size.md#the-loop).
- **Showed:** 14 clones got no byte in 30 s, and no log said why.
- **Cause:** Only the metrics counted waits, and not by request.
- **Fix:** After 15 s, and whenever its age has doubled, a request logs what it awaits and how many reads it has begun. Slow clients, and the API's streams and polls, are left out.
- **Test:** `TestLongRequestLogsWhatItAwaits` in `internal/server`.
- **Cost:** A timer for each request.
