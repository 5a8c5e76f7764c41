# An erased repository's LFS object stays in the bucket for a fork that never had it

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check, as the second way of [purge-leaves-an-erased-repositorys-lfs-object](../fixed/purge-leaves-an-erased-repositorys-lfs-object.md).
- **Showed:** A repository is forked, takes an upload, and is deleted. Its name is made again from that fork, and forked once more. The upload then outlasts the erasure for as long as the last fork lives. No repository serves it, and a purge erases it.
- **Cause:** A pin has one `LFSBefore` for all the folders of a name, so the later repository's bound covers the earlier one's folder.
- **Fix:** None yet. It needs a bound for each folder, in pins, in their unions and differences, and in the copy of a bucket.
- **Test:** `TestErasedRepositoryLeavesNoLFSObjectForAForkOfItsSuccessor`, an expected failure.
