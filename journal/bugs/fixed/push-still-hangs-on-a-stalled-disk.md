# A push of middling size still waited for a stalled disk

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** An independent check of [the first fix](push-hangs-on-a-stalled-disk.md), with `push-still-hangs-on-a-stalled-disk.py`.
- **Showed:** With the cache's disk frozen, pushes of 300 KiB and 3 MB had no answer in 45 s, even if they were sent 14 s into the stall.
- **Cause:** Only temporary files heeded the probe. Such a pack needs none, but is written to the cache. Evictions, removals, trailers, checksums and the memo of fetches were as bare.
- **Fix:** Every change that a request makes to that disk goes through `scratch.Folder`. `Do` begins nothing during a stall, and leaves a call that meets one. A block then goes to memory, as on a full disk.
  `Clean` puts removals off, and makes them one at a time. The disk counts as stalled until all such calls have ended, so none lands after a later one.
- **Cost:** Each write or removal starts a goroutine. While a disk takes over 8 s to write 4 KiB, a request that must map a file which is not there fails, where it would have waited.
- **Limits:** [Reads still wait.](../open/read-hangs-on-a-stalled-disk.md)
- **Test:** `TestBlockThatMeetsAStallGoesToMemory` and `TestFileThatIsReleasedInAStallIsRemovedByItsEnd` in `cache`, and `TestNothingIsWrittenToAStalledDisk` in `memo`.
