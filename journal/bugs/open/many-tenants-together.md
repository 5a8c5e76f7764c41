# Several tenants together can take what no one of them can

2027-01-09. **Open.** Class: broken promise.

- **Found by:** Reading the code.
- **Showed:** Five owners' slow receivers can hold up others' webhook bodies of over 128 KiB, and 256 owners' any body. Clients with no token delay each other. After an outage, several tenants' requests can [jam the memory for all](backlog-after-an-outage.md).
- **Cause:** Each owner's share is a fixed part of a bounded whole.
- **Tried:** Huge bodies now [wait on the disk](../fixed/slow-hooks-take-the-room.md), and each owner has [a place of its own for a post](../fixed/four-owners-fill-the-senders.md). Every large body could wait on the disk, given a share of it for each owner. That was not built.
- **Test:** `TestSlowReceiversOfFiveOwnersLeaveRoomForAnothersLargeDelivery` in `webhook` is expected to fail.
