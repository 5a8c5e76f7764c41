# `kedge repair` succeeded while an LFS object of a repository that can be undeleted was lost

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** A repository was deleted, its name was used again, and the bucket lost one of its LFS objects. A repair from a copy that lacked it ended with status 0. An undelete would have come back without it.
- **Cause:** Repair puts such objects back, but [looked for pointers](repair-succeeds-without-lfs.md) only in the repository that has the name now.
- **Fix:** If an uploaded object is missing, it looks in each deleted one too. `verify` is still about the LFS objects of the latest alone.
- **Test:** `TestRepairFailsWhileADeletedRepositorysLFSObjectIsLost` in `maintain`.
- **Cost:** After a loss it reads the packs of the deleted repositories. No push can mend one of those, so with no good copy a repair fails until that one's window ends, or it is [undeleted and mended](repair-fails-for-other-lfs.md).
