# A store that is too slow for its load draws more requests, and stays down

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** A run of 400 real servers.
- **Showed:** The log's store lost 60% of its processors for about 15 s. It got over 20,000 connections and ran out of descriptors. For five minutes after it had its processors back, the fleet stayed collapsed: 65,000 requests failed, and 7,397 outcomes were unknown.
  Reads went first. They took 30 ms at the median, 90 in the next burst, and 1.9 s three seconds later. The first server left the committer only then. About 200 servers went on to swap or announce, and up to 14 answered as the committer in a minute.
- **Cause:** Nothing bounds what a server has open at the store, and each way of not waiting adds to it. A request that is given up closes its connection, but the store still does its work.
  - A read through a peer is given up after about a second at most. The server then reads too, and next asks another peer, so reads are no longer shared.
  - A read that is unanswered is sent again after 1, 3.5 and 7.5 s, each time on a new connection, while later reads of the same index go out beside it.
  - After 2 s of silence a server pings twice a second, and each ping stays open for 9 s. That is 18 connections.

  In a model of 40 servers, 200 reads a second became 534 requests, of which 80 were pings. Each server had 47 open, which would be 19,000 for 400. The store's queue grew to 68 s, where it need only have been 9.
  Rival committers add writes and listings, which the model lacks. We could not count those: the store's and the fronts' logs of those minutes were not kept.
- **Not the cause:** The model gives the same on 81d06a91. But the real collapse began in a burst that [spent saved reads](../../decisions/bursts-read-directly.md), and so asked the store for up to two fifths more. That has been removed, and the storm came without it too.
- **Again:** [Twice more](../../measurements/the-tail-at-full-size.md#the-rig), when that store lost 30 to 50% of its processors: at 750 pushes a second, and at the reference load. The last was without the saved reads, and lasted the nine minutes until we stopped it. 81d06a91's runs never had so slow a store.
- **Fix:** [One budget for repeats and pings, fewer reads of an index, and few new connections.](../../decisions/spare-requests.md) On 30 real servers, 303 failed requests became 2, and 2,462 connections 274. That entry has the cost. It was not run again on 400.
- **Test:** `TestFleetRecoversSoonAfterASlowStore` in `log/confirm`; `TestStoreWithAQueueGetsFewSpareRequests`, `TestSilentStoreGetsOneSpareRequestASecond` and `TestSlowStoreFailsNoCallOfAServerThatIsAskedIfItIsReady` in `bucket/s3`; `TestStrangerIsNotGivenUpForASlowStore` in `cluster`.
