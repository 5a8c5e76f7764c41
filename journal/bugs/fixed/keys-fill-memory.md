# Idempotency keys of repositories that were held open could exhaust a server

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** Reading the code; who read it is not recorded.
- **Showed:** By reading, and then in a test: a server read the keys of every repository that a stream held open, with no bound.
- **Cause:** Only the server that takes a key counts it, and only against one owner's share. An open replica is never evicted.
- **Fix:** A replica claims room before it reads its keys, and before it keeps more. Beside the one that has most, open replicas get a
  quarter of the memory. Beyond that, owners with more than an even share get 503. That alone let four owners, each within its eighth,
  be refused reads, and leave keyed requests with unknown outcomes. So from a fifth on their new keys get 429.
- **Test:** `TestReplicasThatAreHeldOpenHaveNoRoomForEveryKey` and `TestOwnersWhoHeedTheRefusalOfKeysAreNeverRefusedReads` in `internal/replica`.
- **Cost:** While a server is in that state it refuses reads of those repositories too.
