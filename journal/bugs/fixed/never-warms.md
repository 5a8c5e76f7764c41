# A cold server that was in demand built no copy

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** After 100 listings a cold server held nothing of a repository of 70 MB. The build of 2026 had all of it by then. The promise had been reworded to match.
- **Cause:** Since [relays went](../../decisions/no-relays.md), a server read only the blocks that its requests touched.
- **Fix:** After 32 requests for refs or objects, with no gap of a minute, each further one has 2 MiB of the packs read in the background. So 30 GB take 15,000 requests to each server,
  and the work ends when they do. A server takes one such step at a time. It begins no copy that does not fit in the cache's free room, evicts nothing of its own for one, and leaves half of the disk to uploads.
  A busy repository's packs of up to 32 MiB are left for 30 s, since most are replaced by then.
- **Test:** `TestColdServerInDemandBuildsItsOwnCopy` in `lab/e2e`. `TestReplicaInDemandBuildsItsCopyAsRequestsPayForIt`, `TestCopyThatDoesNotFitIsNotBegun` and
  `TestCopyOfABusyRepositoryTakesOnlyPacksThatLast` in `replica`. `TestFleet`'s reads count as demand, and its limits are unchanged.
- **Cost:** Disk and traffic. Each server that is in demand and has room comes to hold the whole repository, [large blobs aside](every-server-copies-large-blobs.md), and reads each large or lasting pack that a repack makes.
  So a collection that rewrites 30 GB can send up to that much to each. That was not measured on a large repository. The blocks pass through their owners' caches, as a clone's do, and can evict there.
  With no `--cache-limit`, copies can halve the room for uploads.

  **It also costs a later promise:** that a repack moves no bytes, and a cold replica reads only the tails of huge packs. The build of 2026 promised neither, and its replicas downloaded what a repack made. That row came with
  [the change](../../decisions/one-cache.md) that caused this bug. Both cannot hold: after a repack of everything a server has nothing, so either it reads the new packs unasked, or it has no copy. The older promise is kept. The later one holds for a server that is not in demand.
