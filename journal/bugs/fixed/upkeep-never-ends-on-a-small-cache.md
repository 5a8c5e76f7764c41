# On a small cache, gc and large merges did not end

2027-01-09. **Fixed.** Class: crash or hang.

- **Found by:** [The run at full size](../../measurements/full-size.md), and an independent check at a twentieth of it.
- **Showed:** A history of 1.56 GB was loaded, and its server killed. On a cold server with a cache of 100 MiB, `gc` had read 24.8 GB and searched half of the objects when it was stopped.
- **Cause:** A repack's temporary files took all the cache's room from the blocks that it was searching. The small packs of an import were each read whole for one object, and their indexes pinned the disk. Each merge also checked every later pack.
- **Fix:** A search borrows room for twice its inputs, and a walk 2 GiB, beyond the cache's limit. A small pack is read whole only if it and the later ones fit. A merge checks a bounded part of the later packs.
  In one run on that set-up, as separate processes, `gc` ended after 240 s and had read 905 MB. [At 6.2 GB](../../measurements/small-cache.md) it ended too.
- **Test:** `TestGCOnAColdCacheReadsInProportionAndStillSearches` and `TestOneObjectCostsNoWholePackOfThoseThatOutgrowTheCache` in `maintain`.
- **Cost:** During a repack, blocks can exceed `--cache-limit`, by up to a quarter of the disk's free space.
