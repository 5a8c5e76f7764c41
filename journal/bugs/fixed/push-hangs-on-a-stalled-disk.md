# A large push waits for a disk that has just stalled

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** An independent check, with `push-hangs-on-a-stalled-disk.sh`.
- **Showed:** With the cache's disk frozen, a push of 20 MB had no answer in 70 s, though `/readyz` already said that the disk had stalled.
- **Cause:** Only `/readyz` and the rankings asked [the probe](stalled-disk-hangs-reads.md). A temporary file was made with no such test.
- **Fix:** While the probe reports a stall, no temporary file is made. What needs one fails at once, and says why.
  That left a request that had its file already, or made it before the probe had waited 8 s. So a temporary file is now made, written and closed by a goroutine of its own, which the request leaves once the probe reports a stall.
  It needs no buffer of its own, since nothing touches the bytes after a failure. With the disk frozen just before it, the push is refused after about 11 s.
- **Cost:** A disk that takes over 8 s to write 4 KiB now fails large pushes and jobs that would have waited. Each write of 128 KiB starts a goroutine.
- **Limits:** A read of a temporary file, or a store to a mapped one, still waits in the kernel if the page is no longer in memory.
- **Test:** `TestNoScratchFileIsMadeOnAStalledDisk` in `cache`, and `TestWriteThatMeetsAStallEnds` in `scratch`.
