# An address that leads now to one store and now to another is not always noticed

2027-01-05. **Outside the model.** Class: lost data.

- **Found by:** [An independent check of the fixes to peers and to the store's answers](../../reviews/checked-peers-and-bucket.md).
- **Showed:** One request went to an empty store, and the check of `cluster/id` that followed it to the right one. An object that exists was
  said not to. In the same way a pack, or the first index of a repository, can be written to the wrong store.
- **Cause:** The check is another request.
- **Fix:** `cluster/id` is read on each new connection, before any other request is sent on it. A connection to another store is closed, and its call fails.
  That closes the bug wherever a connection stays with one store: a name with several addresses, a name that changes, a balancer of connections, or a tunnel through `HTTPS_PROXY=http://…`.
  A store may close the connection after every answer, [whether or not it says so](check-of-a-connection-misreads-the-store.md). The request then has a connection of its own, to the IP address that has just been checked.

  **Still open:** a gateway or a proxy that chooses a store for each request, and a balancer whose connections close after every answer. Connections through `HTTP_PROXY`, or through a proxy that is itself reached by TLS or SOCKS, are not checked either. There the first check that reaches the wrong store
  stops the server's work and is logged, until one reaches the right one. More checks only shorten the odds, since no read or write says which store answered it.

  **None is possible** if the other store is [a copy](address-moves-to-a-copy.md), which passes any check.

  **Tried for such a gateway, and not kept.** When a key was not found, the store copied `cluster/id`, on condition of its version, to a new key beside it. One listing then had to show that key and not the other.
  This was built for `Get`, on the bucket in memory. The test below passed. But a read then needs a write. With a real server on it, 100 requests with no token for made-up names caused 100 writes, where they had caused none.
  On a store that took no writes, a missing repository was answered with 503 in place of 404. So every cluster would let strangers write to its store, and refuse sound reads when that is full, to guard against one wrong gateway.
  The same proof for each file of a commit was not built. A listing alone is not enough: one stray write makes the other store look used.
- **Verdict:** An assumption of the guarantees, and no bug. Such a gateway does not show a confirmed write to every later read.
- **Test:** `TestConnectionThatLeadsToAnotherStoreIsNotUsed`, `TestTunnelThatLeadsToAnotherStoreIsNotUsed`, `TestNameWithTwoAddressesLeadsToTheOneThatWasChecked` and `TestGatewayThatChangesStoresIsNoticedOnceACheckGoesAstray` in `bucket`.
- **Cost:** A request that needs a new connection waits for one more read, and fails if `cluster/id` cannot be read. Eight servers at 250 pushes a second, with four failovers, made 1,373 such reads for 18,000 pushes.
  The other checks have connections of their own, so a server can keep twice as many idle ones. That caused [two new bugs](two-pools-of-connections.md), which are fixed.
  `torture failover` was run only on a machine at a load of over 100, where it broke its limit of 1 s in 8 of 11 runs with this fix, and in 5 of 10 without. Eight pairs of those ran side by side.
  There it broke the limit six times with the fix and five times without, and the slowest request was quicker with the fix in five pairs.
