# A fork whose parent is gone serves the LFS objects of a dropped value

2027-01-10. **Open.** Class: security.

- **Found by:** The fix of [a worse bug](../fixed/deleted-parent-hides-a-forks-lfs-objects.md). It is what is left of [the early fork's](../fixed/early-fork-serves-a-dropped-lfs-object.md).
- **Shows:** A mirror drops a branch with an LFS file, and the repository is forked before a collection has withheld it. The parent is deleted or renamed before the fork's own collection. A reader of the fork who knows the object's SHA-256 can download it for good.
  So it is in any fork whose parent is gone, once `repair` has rebuilt a lost table of its LFS objects with no copy.
- **Cause:** Only the living parent can say which objects are its dropped values'.
- **Tried:** To suspect all that came through that parent. That hid objects which the fork had accepted, and was taken back.
- **Not tried:** To ask the deleted repository while it can still be undeleted, which ends with its erasure. To mark the keys as the fork is made, which costs each such fork two markings of its parent.
- **Test:** `TestEarlyForkOfADeletedParentLacksTheLFSObjectOfADroppedValue` in `admin` is expected to fail.
