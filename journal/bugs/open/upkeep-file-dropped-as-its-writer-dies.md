# A file of upkeep is lost if the store drops it at the swap and its writer dies

2027-01-10. **Open.** Class: lost data.

- **Found by:** [The fix for dropped files of upkeep](../fixed/dropped-repack-loses-intact-pushes.md) admitted it.
- **Shows:** The store confirms a repack's pack or a checkpoint's table, shows it at the first look, and drops it before the swap. The writer dies before its second look. The log then names a file that nobody has, and pushes whose own files are intact cannot be read. `verify` names the file, and `repair` fails without a copy.
- **Cause:** The last bytes were the writer's. A sweep keeps the replaced files, but no command goes back to them.
- **Tried:** The two looks, which leave only this case. More looks cannot close it, since the store can drop a file after any of them.
- **Not tried:** A repair that makes the file again from those that it replaced.
- **Test:** `TestUpkeepLosesNothingThoughItsFileIsDroppedAtTheSwapAndItsWriterDies` in `maintain` is expected to fail. It drops a pack.
