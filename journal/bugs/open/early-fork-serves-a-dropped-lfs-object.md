# A fork from before the collection serves the LFS objects of a dropped value

2027-01-10. **Open.** Class: security.

- **Found by:** An independent check of [the fix for the repository itself](../fixed/dropped-values-are-not-all-withheld.md).
- **Shows:** A mirror drops a branch with an LFS file, and the repository is forked before a collection has withheld it. A reader of the fork who knows the object's SHA-256 can download it for good.
- **Cause:** A fork takes its parent's catalog as it is. The mark comes later, in the parent's alone, and the fork has no dropped values from which its own collection could make one.
- **Not tried:** To have a fork take the dropped values only so as to mark their objects, or to have the parent's collection mark the keys of its forks. Each must spare an object to which the fork has pointed since.
- **Remedy:** A purge covers forks.
- **Test:** `TestForkFromBeforeACollectionLacksTheLFSObjectOfADroppedValue` in `admin` is expected to fail.
