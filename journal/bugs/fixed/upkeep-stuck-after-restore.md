# Putting an older index back could stop a repository's upkeep for good

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** The index went back while the primary was loading a checkpoint. It never folded, checkpointed or collected again.
- **Cause:** It waited for its replica to reach a checkpoint of the abandoned log. So could a request whose file had been replaced.
- **Fix:** Both wait with `Replica.AwaitBase`, which ends once the index no longer has such a checkpoint.
- **Test:** `TestNobodyWaitsForACheckpointOfAnAbandonedLog` in `internal/repo/maintain`.
