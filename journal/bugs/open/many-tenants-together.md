# Several tenants together can take what no one of them can

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** Reading the code.
- **Showed:** Five owners' slow receivers can hold up others' webhook bodies of over 128 KiB, and 256 owners' any body. Clients with no token delay each other. After an outage, several tenants' requests can [jam the memory for all](backlog-after-an-outage.md).
- **Cause:** Each owner's share is a fixed part of a bounded whole.
- **Tried:** Huge bodies now [wait on the disk](../fixed/slow-hooks-take-the-room.md), and each owner has [a place of its own for a post](../fixed/four-owners-fill-the-senders.md). Every large body could wait on the disk, given a share of it for each owner. That was not built.
- **Fix:** Owners now wait in turn for the spare room, so none is shut out. Before, whoever held it took it again at once. A body that waits is dropped, and so is built twice.
- **Left:** Each four owners ahead can still add the 15 s of a post. Nothing was tried for clients with no token.
- **Test:** `TestOwnersTakeTurnsAtTheRoomThatSlowReceiversFill`. `TestSlowReceiversOfFiveOwnersLeaveRoomForAnothersLargeDelivery` in `webhook` is expected to fail.
