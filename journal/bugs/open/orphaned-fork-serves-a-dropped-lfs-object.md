# A fork whose parent has been erased serves the LFS objects of a dropped value

2027-01-10. **Open.** Class: security.

- **Found by:** The fix of [a worse bug](../fixed/deleted-parent-hides-a-forks-lfs-objects.md). It is what is left of [the early fork's](../fixed/early-fork-serves-a-dropped-lfs-object.md).
- **Shows:** A mirror drops a branch with an LFS file, and the repository is forked before a collection has withheld it. The parent is deleted or renamed, and seven windows pass, before the fork's own collection. A reader of the fork who knows the object's SHA-256 can download it for good.
  So it is in any fork whose parent has been erased, once `repair` has rebuilt a lost table of its LFS objects with no copy.
- **Cause:** Only the parent's refs and dropped values can say which objects are the latter's alone, and an erasure ends both.
- **Fixed in part:** A fork's collection now asks a deleted parent for as long as that can be undeleted, and one that has come back under its name. That costs it two markings of the parent, as a living one does.
- **Tried:** To suspect all that came through that parent. That hid objects which the fork had accepted, and was taken back.
- **Not built:** To collect each fork before its parent is erased. A key is hidden only once the fork has dropped the pointer, for which it must copy the packs that it shares. To mark the keys as the fork is made, which costs each fork two markings of its parent, and has the same need. To keep the objects' ids in the erased name's index, where they have no bound.
- **Test:** `TestEarlyForkOfAnErasedParentLacksTheLFSObjectOfADroppedValue` in `maintain` is expected to fail. `TestEarlyForkOfADeletedParentLacksTheLFSObjectOfADroppedValue` has the part that is fixed.
