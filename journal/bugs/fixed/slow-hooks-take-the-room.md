# One owner's slow receivers stopped another's large deliveries

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of clients and webhooks.
- **Showed:** One owner had 48 hooks whose receiver took over 10 s, and a backlog of pushes of 10,000 tags. Another pushed 50,000 tags and then one, and got neither event in 200 s.
- **Cause:** Every body of over 128 KiB takes room from one pool until it is answered. The pool had no share by owner. A holder took its room again at once, and the loser backed off as from a failed endpoint.
- **Fix:** There is as much spare room again, of which an owner may use a quarter, less what it has of the pool. A larger body counts as that quarter. So it takes four owners, as it does for the senders.
  A body of over 12 MiB in the spare room waits on the disk. Keeping it in memory was tried twice, and [filled the heap](spare-room-fills-the-heap.md).
- **Test:** `TestSlowReceiversOfThreeOwnersLeaveRoomForAnothersLargeDelivery` and `TestOneOwnersSlowReceiverLeavesRoomForAnothersLargestDelivery` in `webhook`.
- **Cost:** While several owners have large deliveries under way, up to 48 MiB more memory, or four bodies on the cache's disk.
