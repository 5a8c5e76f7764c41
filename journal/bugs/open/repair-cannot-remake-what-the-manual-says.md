# With no copy, repair cannot make some lost files of upkeep again

2027-01-10. **Open.** Class: lost data.

- **Found by:** An independent check of [the remaking of such files](../fixed/upkeep-file-dropped-as-its-writer-dies.md), with `repair-cannot-remake-what-the-manual-says.sh`.
- **Showed:** Of 69 drawn losses, 49 were repaired whole, and 20 repairs failed and said so. In 19, the store had lost the memory of a small repository's second or later checkpoint. In one, it had lost both a mirror's repack and its withheld pack. No clone then works.
- **Cause:** The memory is the only place of the manifest before, from which it would be replayed. Below level 10 no file has that manifest. The remaking of a pack reads the withheld one to find its roots.
- **Left:** That fix was the attempt. To store each manifest apart would cost small repositories a write for each checkpoint, and was not built. `export --bucket` rescues every ref after the loss of a memory.
- **Test:** `TestRepairMakesTheMemoryOfASmallRepositoryAgain` in `maintain` is expected to fail. None has the two packs.
