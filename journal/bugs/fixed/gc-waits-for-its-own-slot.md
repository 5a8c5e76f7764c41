# A collection that met an outage waited for its own slot for ever

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** The simulation, in 6 of about 15,000 schedules. It was never released.
- **Showed:** A `gc` did not end in ten minutes, or an idle server kept a replica.
- **Cause:** The longer life of deleted repositories gave a collection a second wait for ticks, which ran even if the first had failed. Each wait gives the job's slot back, so it was given back twice, and the queue lost count.
- **Fix:** The queue takes a slot only from a job that has one. The second wait does not follow a failed one.
- **Test:** `TestJobMayStandAsideAgainAfterAWaitHasFailed` in `jobs`. With the fix, each of the six seeds passed on the build on which it had failed.
