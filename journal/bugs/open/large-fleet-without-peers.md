# Hundreds of servers with no peers overload the store with clones

2027-01-08. **Open.** Class: broken promise.

- **Found by:** [The run at full size](../../measurements/full-size.md).
- **Showed:** 300 servers that reached no peer took the reference load on 30 GB. 9% of pushes, 7% of fetches and over 90% of clones failed. No answer was wrong.
- **Cause:** With no owners, each server reads the snapshot pack of 114 MB, and every other block, from the bucket. That was 1.5 GB a second, and the store throttled 316,000 reads in 50 s. The log's records lie under the same prefix, and get no priority.
- **Tried:** [Pacing the reads of blocks](blocks-starve-the-log.md). On 42 processes no request then failed, though pushes took up to 30 s. It stalled pushes elsewhere, and was undone.
- **Left:** A server with no peers could limit its own reads of blocks, and refuse clones first.
- **Test:** `TestServersWithoutPeersReadABlockOnlyOnce` in `blocks` is expected to fail.
