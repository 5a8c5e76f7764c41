# Hundreds of large API commits at once were served one at a time

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** An independent check under load.
- **Showed:** 300 commits of 2 MB, sent together to a server with `--memory 1GiB`, took 22 s and 340 swaps.
- **Cause:** Each reserved memory as its body arrived. Together they filled the pool with parts of bodies, and only one request may overdraw it.
- **Fix:** Once 32 KiB have arrived, a body's announced length is reserved in one claim. The same burst then took 5 s and 146 swaps.
- **Left:** Bodies of no announced length still grow side by side: all 300 succeeded, in 16 s. Of 700 with a length, 152 got 503 within 5 s, since [those that wait take memory too](../open/backlog-after-an-outage.md).
- **Test:** `TestBurstOfLongBodiesIsServedSideBySide` and `TestKeptBodyThatIsOnlyAnnouncedTakesNoLargeMemory` in `flow`.
- **Cost:** A slow sender holds all its body's memory for longer.
