# Hundreds of large API commits at once were served one at a time

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** An independent check under load.
- **Showed:** 300 commits of 2 MB, sent together to a server with `--memory 1GiB`, took 22 s and 340 swaps.
- **Cause:** Each reserved memory as its body arrived. Together they filled the pool with parts of bodies, and only one request may overdraw it.
- **Tried, and undone:** Once 32 KiB had arrived, a body's announced length was reserved in one claim. But four stalled requests of 300 kB then held 200 MB.
- **Fix:** A body of 96 KiB or more waits in a temporary file until it is whole, and its memory is then reserved in one claim. Only writers can send so much. If the disk is full or broken, the body goes to memory as it arrives, as before.
  In one run each on four cores, the 300 then took 3.3 s and 139 swaps, and on the release before 11.4 s and 325.
- **Test:** `TestBurstOfLongBodiesIsServedSideBySide` in `flow`; `TestBodyComesWholeWhateverTheDiskTakes` in `scratch`.
- **Cost:** Such a body is written and read once more, and counts against its sender's share of the disk.
