# A fork could wait for its parent's checkpoint without a bound

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** Not recorded.
- **Showed:** While other folds and sweeps kept an owner's 8 places, a fork had neither been made nor been refused after 90 s. An undelete waits in the same place, and so do a deletion and a restore that need a checkpoint first.
- **Cause:** Only [the wait for a collection](gc-waits-without-bound.md) had a bound.
- **Fix:** A request whose checkpoint has no place after 30 s gets 503. The checkpoint keeps its place, so the next try gains from the wait. One that has begun is awaited as before.
- **Test:** `TestForkEndsThoughItsOwnersSlotsStayTaken` and `TestForkWaitsForALongCheckpointThatHasBegun` in `maintain`.
- **Cost:** Such a request has to be sent again.
