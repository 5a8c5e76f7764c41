# A read that began after a restore was served from the abandoned log

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Known from an earlier round.
- **Showed:** On a busy repository, the late answer to a swap of the abandoned log overtook a request's read of the index, and the request was served from it.
- **Cause:** To save a read, a busy replica believed news that was up to two swaps ahead of its confirming read.
- **Fix:** Whenever a snapshot has entries that the read did not show, the index is read again, and the snapshot is served only if that read bears it out.
  A push to a busy repository waits for that second read only if it would otherwise be refused: at first it could still be, for a size limit
  or a deletion that only the abandoned log had. Where the repository has size limits of its own, the push is read only once they are confirmed.
- **Test:** `TestAbandonedHeadThatOvertakesABusyReplicasReadIsNotServed` in `replica`; `TestPushIsNotRefusedForWhatAnAbandonedLogHad` in `repo/push`.
- **Cost:** One more read of the index, about 10 ms, for each request that news overtakes. Under a repository's own size limits, a push no longer overlaps its reading with that wait.
