# While folds failed, pushes were taken until the memory was gone

2027-01-10. **Fixed.** Class: crash or hang.

- **Found by:** An independent check, with `failing-folds-fill-memory.py`.
- **Showed:** The store refused writes of packs. A server of 256 MiB went on logging pushes, passed 1.4 times its memory, and cut off pushes that it had logged.
- **Cause:** The bound on unfolded packs counted only their own bytes. A profile at 60,244 packs of 230 bytes showed 700 to 1,000 bytes more for each, in its file, link, keys and list. The bound was also for each repository, and not for their sum.
- **Fix:** Each pack counts for 1,000 bytes more. A push is refused, before it is logged, once its repository has a quarter of the memory, or all together have half and its own has over 256 KiB.
- **Wrong guess:** A third for the sum. That refused pushes beside idle replicas which the next tick would have dropped.
- **Test:** `TestPushesAreRefusedBeforeUnfoldedPacksFillTheMemory`.
- **Cost:** While folds fail, each GiB of memory takes about 200,000 of the smallest pushes, and no longer a million.
