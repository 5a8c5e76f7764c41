# Servers with empty disks slow a large fleet

2027-01-10. **Partly fixed.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size-of-format-9.md#faults).
- **Showed:** When 130 of 400 servers returned with empty disks, some loops through the others took up to 19 s, for over 30 s. When all restarted so, 11 requests timed out. Just after the fleet had started, most fetches with `--deepen` did too.
- **Cause:** Each server built a copy, however little it was asked for, and requests' reads waited behind that on the links. A new server also took requests seconds before it could answer them.
- **Tried:** [Pacing a zone's return](../fixed/zone-returns-at-once.md), and giving a newcomer no role for half a minute. Both held in the simulated fleet, and not here.
- **Fix:** [Demand decides what a server reads](../../decisions/demand-decides-what-is-read.md). With its first part, a zone's return slowed mostly the returning servers, for 13 s. 
- **Then:** When all restarted with empty disks in two minutes, [the p99 still reached 25 s](../../measurements/where-the-time-goes.md#the-other-targets), and three clones timed out. [A second restart was traced](../../decisions/what-a-restart-waits-for.md), and reached 3.5 s. Most slow requests read blocks one after another, on servers that were ready before they were warm. Keepers now lend those, and a new server is fed and connected before it is ready.
- **Left:** The 25 s did not recur on 81d06a91, so its cause is unknown. [With the keepers and that priming](../../measurements/the-tail-at-full-size.md#the-targets), a restart had **about 1,000 timeouts.** Most slow requests were on one machine whose host withheld 58% of its processors: its servers fell 30 s behind the log, and still passed `/readyz`. [That is fixed.](../fixed/starved-server-stays-ready.md) The fleet also had [no defence against a slow store](../fixed/slow-store-draws-a-storm.md) then.
  The other machines' p99 for a small post or pack was 1.6 s, against 0.7 on 81d06a91 under a lighter load. So we compared the builds in the simulated fleet: 54 servers on six links, one store's link, a history of real shape and 300 MiB, and 34 pushes a second.
  In two restarts each, nothing failed. The small loops' p99 was 361 and 350 ms on 81d06a91, and **299 and 293** with the keepers and the priming. So both stay. They read more of the packs from the store: 11 and 12 MB a second, against 7 and 10.
  That fleet charges nothing for computing, and its history is a hundredth of the real one. Only the two builds in turn, on quiet hosts, can rule out a cost there.
  On five cores its fake clock stopped in 4 of 11 starts, as one worker of a push waited for another on `Ticket.asking`. With `GOMAXPROCS=12` it did not.
- **Test:** None shows what is left, since it needs hundreds of machines. The fix has `TestOnlyABusyServerOfManyBuildsACopy`, `TestBulkInALargeZoneFillsALinkButNotItsQueue`, `TestNewServerOfALargeFleetOpensItsBusyRepositoriesFirst`, `TestNewServerIsNotReadyWhileItsHashTablesAreStillComing`, `TestFirstRequestOfANewServerBorrowsOnOpenConnections`, `TestRestartedPeerIsGreetedWithItsNewKey`, `TestKeysOfALargeZoneAreReadAheadOnceForEachRun` and `TestRequestsBorrowThroughoutARestartOfAllWithEmptyDisks`. The simulated fleet shows it with a real history, `-stores 1` and the story `kill`.
