# One dropped file of upkeep lost pushes whose own files were intact

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `dropped-repack-loses-intact-pushes.py`, also with `KIND=refs` and `KIND=history`.
- **Showed:** The store dropped one confirmed write: a repack's pack, or a checkpoint's table. The change applied, and the repository was held. No command could go back to the replaced files. After `kedge bucket resume`, a collection deleted the records, which were the last source of the refs.
- **Cause:** [The writer looked only after the swap](../../decisions/looking-after-the-swap.md), and had let go of the bytes. A sweep never asked whether the files that it spared were there.
- **Fix:** Upkeep looks for its files before the swap, and a miss begins the step again, with no hold. It keeps the bytes until the look after the swap, and stores a missed file again behind the hold. So do a restore and the LFS catalog. A sweep deletes none of the log's files while a living repository's repacked pack, ref table or file of events is lost, except for a purge.
- **Test:** `TestUpkeepLosesNothingThoughTheStoreDropsOneOfItsFiles` is made from the list of kinds of file. It drops each file as it is confirmed, with and without the writer's death at the swap, and as the swap lands. It replaces a test that wanted only a hold. `TestSweepKeepsWhatALostFileHasReplaced`.
- **Cost:** One more read for each file of upkeep, and one more wait in series for a repack. A checkpoint wins its own wait back, since it now uploads its files side by side. A small repository's collection has two repacks, and lost two reads of the index that led to nothing, so it takes as long as before. A sweep whose listing has several pages makes one read for each such file that its first page with garbage does not show.
- **Left:** The store drops the file between the first look and the swap, and [the writer also dies](upkeep-file-dropped-as-its-writer-dies.md) before the second. A repair now goes back to the replaced files. A fork that has lost its pins keeps no bytes of its copies.
