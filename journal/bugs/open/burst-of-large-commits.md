# Hundreds of large API commits at once are served one at a time

2027-01-09. **Open.** Class: crash or hang.

- **Found by:** An independent check under load.
- **Showed:** 300 commits of 2 MB, sent together to a server with `--memory 1GiB`, took 22 s and 340 swaps.
- **Cause:** Each reserved memory as its body arrived. Together they filled the pool with parts of bodies, and only one request may overdraw it.
- **Tried, and undone:** Once 32 KiB had arrived, a body's announced length was reserved in one claim. The burst then took 5 s. But four stalled requests of 300 kB held 200 MB, and failed `TestStalledLongRequestsAreChargedWhatTheySent`. With untrusted agents that is worse.
- **Left:** Keep a long body on the disk until it is whole, and only then reserve its memory.
- **Test:** `TestBurstOfLongBodiesIsServedSideBySide` in `flow` is expected to fail.
