# A read waits for a disk that has stalled

2027-01-10. **Open.** Class: crash or hang.

- **Found by:** A reading of every use of the cache's disk, for [the fix of writes](../fixed/push-still-hangs-on-a-stalled-disk.md). It was not shown on real servers: a frozen file system still serves reads.
- **Showed:** A request that needs a page of a cached or temporary file which is not in memory waits for as long as the device does.
- **Cause:** Most such reads are page faults in mapped files, which nothing can interrupt. A store to a mapped temporary file is one too. The few system calls that read or look, such as those of checksums and of free room, lie beside them.
- **Left:** Blocks would have to be copied by goroutines that a request can leave, and indexes could no longer be searched in place. That was not tried. `/readyz` fails within about 11 s, so new requests go elsewhere.
- **Test:** `TestReadThatMeetsAStallEnds` in `cache` is expected to fail.
