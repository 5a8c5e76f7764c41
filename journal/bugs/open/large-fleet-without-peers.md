# Hundreds of servers with no peers overload the store with clones

2027-01-08. **Partly fixed.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size.md).
- **Showed:** 300 servers that reached no peer took the reference load on 30 GB. 9% of pushes, 7% of fetches and over 90% of clones failed. No answer was wrong.
- **Cause:** With no owners, each server reads the snapshot pack of 114 MB, and every other block, from the bucket. That was 1.5 GB a second, and the store throttled 316,000 reads in 50 s. The log's records lie under the same prefix, and get no priority.
- **Tried:** [Pacing the reads of blocks](../fixed/blocks-starve-the-log.md). On 42 processes no request then failed, though pushes took up to 30 s. It stalled pushes elsewhere, and was undone.
- **Fix:** Blocks now [wait in a paced line, which the log's reads pass](../fixed/blocks-starve-the-log.md). That has the figures, on 40 and 100 processes. It was not run again at full size.
  Such a server now also [builds no copy, and reads 4 MiB at a time](../../decisions/lone-servers.md). In a simulation with S3's limits, 300 then failed nothing, and the push p99 was 599 ms.
  An index that carries the last records was built, and lost.
- **On separate machines,** 2027-01-10, [300 that started with empty disks failed 60% of pushes](../../measurements/full-size-of-format-9.md#faults) and every depth-1 clone. The store throttled 680,000 requests in 90 s.
  Such a server now [reads whole stripes, and the snapshot pack first](../../decisions/lone-servers-on-real-history.md). In one more run of 60 s there, after a fetch through each server, **nothing failed,** and 71,000 requests were throttled.
  The push p50 was 527 ms and the p99 **8.9 s,** against a target of 1 s. Each second's p99 fell from 14 s to between 0.7 and 2.3 s after 15 s.
- **Again,** [on 99a39108](../../measurements/the-tail-at-full-size.md#at-the-limits), **about 80% of pushes failed** in 60 s, and every depth-1 clone. The store throttled 62,000 requests, and most slow pushes awaited a stored file. The repository had 2,493 packs, where the first run had 309, and the hosts were noisy. 81d06a91 was not run in that state.
  **We found no regression.** Both builds open every pack for a first push, by the same code. For 300 servers and 2,493 packs that is up to 750,000 reads, or 136 s of S3's limit, and the run lasted 60.
  In the simulated fleet, with 8 packs and a sample of 10 for 300, each build failed nothing and had a push p50 of 395 ms and a p99 of 582. We could not make that fleet keep thousands of packs, since its committer folds them first.
- **Left, at a start:** A server's first request opens every pack. If 300 meet the whole load before they have answered anything, 309 packs take 93,000 reads. In a simulation of that, pushes took up to 29 s and two requests timed out.
- **Left:** Each such server also reads every record itself, and nothing helps once those reads alone exceed the store's limit.
  The committer spaces its records to keep those reads at 1,200 a second, but estimates the servers from those that take pushes, and does not know a lower limit.
  With 100 processes, 60 reads a second and one push a second, a draft of the fix took up to 49 s for a push in one run, and failed one push and two clones in another.
- **Cost:** Each server with no peers still reads its own blocks, so clones take as long as the store's limit demands.
- **Test:** `TestBlocksOfAFleetWithoutPeersLeaveAPushItsReads` in `blocks`. It replaces an expected failure that wanted eight such servers to get a block in fewer than eight reads, which none can.
  `TestRecordsOfAFleetWithoutPeersAreReadInTime` is expected to fail: its records alone need twice the limit.
