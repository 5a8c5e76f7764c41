# An erased repository's LFS object stays in the bucket for a fork that never had it

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, as the second way of [purge-leaves-an-erased-repositorys-lfs-object](purge-leaves-an-erased-repositorys-lfs-object.md).
- **Showed:** A repository is forked, takes an upload, and is deleted. Its name is made again from that fork, and forked once more. The upload then outlasts the erasure for as long as the last fork lives. No repository serves it, and a purge erases it.
- **Cause:** A pin has one `LFSBefore` for all the folders of a name, so the later repository's bound covers the earlier one's folder.
- **Fix:** From level 10 a pin has a bound for each folder that needs a lower one. Forks and the copy of a bucket now work those out with one function.
- **Cost:** A folder's name for each such bound. A pin from level 9 keeps its one bound until it shrinks.
- **Test:** `TestErasedRepositoryLeavesNoLFSObjectForAForkOfItsSuccessor` in `maintain`.
