# Several tenants together can take what no one of them can

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** Reading the code.
- **Showed:** Five owners' slow receivers can hold up others' webhook bodies of over 128 KiB, and 256 owners' any body. Clients with no token delay each other. After an outage, several tenants' requests can [jam the memory for all](backlog-after-an-outage.md).
- **Cause:** Each owner's share is a fixed part of a bounded whole.
- **Tried:** Huge bodies now [wait on the disk](../fixed/slow-hooks-take-the-room.md), and each owner has [a place of its own for a post](../fixed/four-owners-fill-the-senders.md).
- **Fix:** Owners now wait in turn for the spare room, so none is shut out. Before, whoever held it took it again at once. A body that waits is dropped, and so is built twice.
- **Second fix:** A body of up to 12 MiB that finds no room in memory waits on the disk, within its owner's share of 12 MiB and 512 MiB in all. So it takes 48 owners to hold one up, not five.
- **Cost:** Up to 512 MiB of the cache's disk, and a buffer of 128 KiB for each such body. If the disk fails it, the delivery is tried again after a pause.
- **Left:** Five owners still hold up a larger body, and each four owners ahead can add the 15 s of a post. A place for every owner's largest body would take over 12 GiB. Nothing was tried for clients with no token.
- **Test:** `TestOwnersTakeTurnsAtTheRoomThatSlowReceiversFill` and `TestSlowReceiversOfManyOwnersLeaveRoomForAnothersLargeDelivery`. `TestSlowReceiversOfFiveOwnersLeaveRoomForAnothersHugeDelivery` in `webhook` is expected to fail.
