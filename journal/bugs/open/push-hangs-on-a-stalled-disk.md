# A large push waits for a disk that has just stalled

2027-01-10. **Partly fixed.** Class: crash or hang.

- **Found by:** An independent check, with `push-hangs-on-a-stalled-disk.sh`.
- **Showed:** With the cache's disk frozen, a push of 20 MB had no answer in 70 s, though `/readyz` already said that the disk had stalled.
- **Cause:** Only `/readyz` and the rankings asked [the probe](../fixed/stalled-disk-hangs-reads.md). A temporary file was made with no such test.
- **Fix:** While the probe reports a stall, no temporary file is made. What needs one fails at once, and says why.
- **Cost:** A disk that takes over 8 s to write 4 KiB now fails large pushes and jobs that would have waited.
- **Left:** A request that has its file already, or makes it before the probe has waited 8 s, waits in the system call. To give up there, each write would need a goroutine and a buffer of its own. That was not tried.
- **Test:** `TestNoScratchFileIsMadeOnAStalledDisk` in `cache`. `TestWriteThatMeetsAStallEnds` in `scratch` is expected to fail.
