# Access was checked when a request arrived, and acted on later

2027-01-05. **Fixed.** Class: security.

- **Found by:** Known from an earlier round.
- **Showed:** A request that was held open fetched and pushed after its token's revocation. A stranger's fork got commits from
  after its parent had been made private. An LFS upload, or a relayed push, revived a deleted repository or landed in its
  successor. An upload that raced a deletion could show after an undelete.
- **Cause:** Each handler checked once, and then waited for a body, a turn or a checkpoint.
- **Fix:** [One door](../../decisions/one-door.md) binds a request to its repository, and checks at every use. An LFS object exists only once the
  log says so. [Nothing is relayed](../../decisions/no-relays.md).
- **Test:** `TestDoor`, `TestDoorFindsPlantedFaults` and `TestUploadShowsAfterAnUndeleteOnlyIfItIsAcknowledged` in
  `internal/server`.
