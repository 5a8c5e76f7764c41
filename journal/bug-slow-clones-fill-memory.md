# Slow clones were cut off for memory that they could do without

2027-01-05. **Partly fixed.** Class: broken promise.

- **Showed:** 80 clients cloned files of 2 MB at 15 KB/s from a server with 256 MiB. 48 of them were cut off in mid-pack after a minute. With nothing sent from memory, none was.
- **Cause:** [An earlier fix](bug-held-blob-damaged.md) keeps a blob of up to 2 MiB in memory while its client reads. 32 such clones fill that server's memory for large requests,
  and 128 that of one with 1 GiB. A clone that got none in a minute failed.
- **Fix:** It then streams the blob from the disk, as it did before that fix, and all 80 end whole.
  **Still open:** it first waits that minute, for each such blob, and counts as shed. Other large requests wait behind it, and a clone that has the memory can be cut off to make room for
  another account. To close that, a meter needs memory that is taken only if it is free, and given back on demand. That was not built.
- **Test:** `TestHeldBlobIsSentWhenMemoryIsShort` in `internal/git/pack`, and there, expected to fail, `TestHeldBlobDoesNotWaitForMemory`.
- **Cost:** While memory is short, a blob of any size is open to the damage that the earlier fix is for.
