# A read that began after a restore was served from the abandoned log

2027-01-05. **Fixed.** Class: wrong answer.

- **Showed:** On a busy repository, the late answer to a swap of the abandoned log overtook a request's read of the index, and the request was served from it.
- **Cause:** To save a read, a busy replica believed news that was up to two swaps ahead of its confirming read.
- **Fix:** Whenever a snapshot has entries that the read did not show, the index is read again, and the snapshot is served only if that read bears it out.
  A push to a busy repository does not wait for that second read, since the log judges its entry. In that instant it can still be *refused* for what the abandoned log had.
- **Test:** `TestAbandonedHeadThatOvertakesABusyReplicasReadIsNotServed` in `replica`.
- **Cost:** One more read of the index, about 10 ms, for each request that news overtakes.
