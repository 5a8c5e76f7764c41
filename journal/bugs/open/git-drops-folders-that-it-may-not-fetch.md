# Git drops folders from a sparse index if it may not fetch their trees

2027-01-10. **Open.** Class: broken promise.

- **Found by:** A trial of 29 sequences of commands in a clone with [the filter of folders](../../decisions/folder-filter.md), with Git 2.39 and 2.56.
- **Showed:** With Git 2.56, `GIT_NO_LAZY_FETCH=1 git sparse-checkout add c/d` printed "Could not read", ended with 0, and left three files staged as deleted.
  `git fsck` prints the same and ends with 2. `git gc` prints it and ends with 0. Neither changes the index.
  An independent check went further. With a stray folder such as `b/__pycache__`, `git diff` or `git describe --dirty` under that variable rewrote the index, and the next plain `git commit -a` deleted 54 files.
  Some editors and agents' tools set it for such reads. And a fetch from a second remote failed with "did not send all necessary objects".
- **Cause:** Git's `expand_index` ignores a tree that it cannot read. It stops only if it has tried to fetch that and failed, which it has done since 2.39. Any clone that lacks trees has this.
- **Fix:** In part. The server cuts trees only for a token that cannot write. `kedge clone` sends the filter only for Git 2.39 or later, and sets `extensions.partialClone`, so that Git still tries after `git remote remove`.
- **Left:** In a clone that a `read` token made: `GIT_NO_LAZY_FETCH`, a remote that is removed without that setting, and the second remote. To push the damage takes another token. Only a change to Git, or sending every tree, would end it.
- **Test:** `TestASparseCloneThatHasLostItsRemoteDropsNoFolder` and `TestAnEarlyGitGetsAllTrees`, in `clone`. `TestSparseCloneThatMayPushNeedsNoOtherTree`, in `e2e`.
