# Slow clones were cut off for memory that they could do without

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the last fixes](../../reviews/checked-last-fixes.md).
- **Showed:** 80 clients cloned files of 2 MB at 15 KB/s from a server with 256 MiB. 48 of them were cut off in mid-pack after a minute. With nothing sent from memory, none was.
- **Cause:** [An earlier fix](held-blob-damaged.md) kept a blob of up to 2 MiB in its request's memory while its client read. 32 such clones filled that server's memory for large requests,
  and a clone that got none in a minute failed. A first mend streamed the blob after that minute, and others still waited behind it.
- **Fix:** Such blobs share 16 MiB of their own. One that finds no room is streamed from the disk at once, as it was before that fix.
- **Test:** `TestHeldBlobDoesNotWaitForMemory` and `TestHeldBlobIsSentWhenMemoryIsShort` in `internal/git/pack`.
- **Cost:** Up to 16 MiB that no request is charged for. While that is in use, a blob of any size is open to the damage that the earlier fix is for.
