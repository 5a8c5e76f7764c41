# Idle repositories kept all their small pushes in memory

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** One writer pushed a few dozen times to each of 160 repositories. A server with 1 GiB kept 811 MB for them, and refused further
  pushes.
- **Cause:** A replica that had seen four pushes counted as costly, and no limit evicted those.
- **Fix:** Once a second, idle costly replicas beyond an eighth of the memory, or beyond 4,096, are dropped, the longest idle first.
- **Test:** `TestIdleReplicasThatWereBusyGiveUpTheirPacks` in `internal/replica`.
- **Cost:** The next request for such a repository finds it cold.
