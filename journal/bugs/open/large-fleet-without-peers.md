# Hundreds of servers with no peers overload the store with clones

2027-01-08. **Partly fixed.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size.md).
- **Showed:** 300 servers that reached no peer took the reference load on 30 GB. 9% of pushes, 7% of fetches and over 90% of clones failed. No answer was wrong.
- **Cause:** With no owners, each server reads the snapshot pack of 114 MB, and every other block, from the bucket. That was 1.5 GB a second, and the store throttled 316,000 reads in 50 s. The log's records lie under the same prefix, and got no priority.
- **Fix:** [Blocks now give way to the log](../fixed/blocks-starve-the-log.md). On 42 processes, no request then failed.
- **Left:** Each server still reads every block for itself, so requests wait for the store's limit: pushes took 7 s at the median, and up to 30. Records do not wait, so a fleet whose records alone exceed the limit still fails requests. It was not run again with 300.
- **Test:** `TestServersWithoutPeersReadABlockOnlyOnce` in `blocks` is expected to fail.
