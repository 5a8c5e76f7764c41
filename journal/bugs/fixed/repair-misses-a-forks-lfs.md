# `kedge repair` of a parent succeeded while an LFS object that only a fork points to was lost

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** The bucket lost one of a parent's LFS objects, whose only pointer was in a fork. A repair of the parent from a copy that lacked it ended with status 0.
- **Cause:** It [looked for pointers](repair-succeeds-without-lfs.md) only in the parent, and in forks that see more objects than any before them.
- **Fix:** If an uploaded object is missing, it looks in every fork.
- **Test:** `TestRepairOfAParentFailsWhileAForksLFSObjectIsLost` in `maintain`.
- **Cost:** Two more listings of the LFS objects. After a loss, even one that an upload has mended, it reads the packs of each fork that could see that object.
