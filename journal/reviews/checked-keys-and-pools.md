# An independent check of forgotten keys and of checked connections

2027-01-05. It had written none of these: [the keys of a stack](../bugs/fixed/keys-of-a-stack-forgotten-apart.md), [a checkpoint's new fields](../bugs/fixed/checkpoint-shuts-out-earlier-build.md) and [the two pools](../bugs/fixed/two-pools-of-connections.md).

- **Found, and fixed:** [three faults in the check of a connection](../bugs/fixed/check-of-a-connection-misreads-the-store.md).
- **Held:** a checkpoint changes no verdict, whatever the clocks say. The random logs of `wal` had no dated keys, so `TestCheckpointChangesNoVerdictWhateverTheClocksSay` is new.
  Its logs have keyed pushes, refusals, stacks, deletions and purges, under four clocks that jump both ways. A state starts from a checkpoint at every position, and must have the same verdicts and keys ever after.
  It fails if the keys of a stack are forgotten apart. A swap whose checked connection breaks arrives once, with or without a body.
- **Only read:** a checkpoint that merges segments of receipts, and the fields that an earlier build sees. That build was not run.

**Changed tests:** the balancer in `bucket` has one more mode. With that off it does as before, so its tests are as strict.
