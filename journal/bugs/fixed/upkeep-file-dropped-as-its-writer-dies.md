# A file of upkeep is lost if the store drops it at the swap and its writer dies

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** [The fix for dropped files of upkeep](dropped-repack-loses-intact-pushes.md) admitted it.
- **Showed:** The store confirms a repack's pack or a checkpoint's table, shows it at the first look, and drops it before the swap. The writer dies before its second look. The log then names a file that nobody has, and pushes whose own files are intact cannot be read. `verify` names the file, and `repair` fails without a copy.
- **Cause:** The last bytes were the writer's. A sweep kept the replaced files, but no command went back to them. More looks cannot close it, since the store can drop a file after any of them.
- **Fix:** `repair` goes back to them, once its copy has failed.
  - **A pack** is collected. The repair walks what the retained values and the later packs need, through every unlinked pack and record of the name, and then of its ancestors. Only if all is there does it condemn the lost pack, and log a drop with those objects. So it is for each fork, and for the withheld pack.
  - **A checkpoint's file** is written again, by a replay from the checkpoint before, and is taken only with the right hash. The index was the only place of an inline manifest, so from format 10 the next checkpoint's memory has it.
  - The sweep's guard now covers a checkpoint's manifest, memory and receipts, a file that the listing shows too short, and damage that a read has found, unless that is in a pack's graph.
- **Not chosen:** To put a repack's inputs back in the list. A fold of over 255 packs does not name them, and a seal has none. To run the repack again and compare hashes: its search has a budget, so it need not give the same bytes.
- **Left:** A lost memory cannot be made again if the manifest before was inline, and nor can any file of such a checkpoint below level 10. The memory has no refs, so `export --bucket` rescues them all. Damage of the right length that nobody has read does not stop a sweep: that would take a second read of all that upkeep writes.
- **Cost:** No storage request. A small repository's memory is up to 3 KiB larger. A repair that needs this reads all the name's unswept packs and records into its scratch folder.
- **Test:** `TestUpkeepLosesNothingThoughItsFileIsDroppedAtTheSwapAndItsWriterDies` in `maintain` is made from the list of kinds of file, and `remake_test.go` has forks, damage and inputs that fall short. On real processes, a pack, a ref table and a file of events were each dropped at the swap as the server was killed. After `repair` from an empty folder, `verify`, a push, `gc` and a clone's `fsck` passed.
