# A sparse clone committed the other folders as deleted

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** A trial of 29 sequences of commands in a clone with [the filter of folders](../../decisions/folder-filter.md), with Git 2.39 and 2.56.
- **Showed:** With Git 2.56, `GIT_NO_LAZY_FETCH=1 git sparse-checkout add c/d` printed "Could not read", ended with 0, and left three files staged as deleted.
  `git fsck` prints the same and ends with 2. `git gc` prints it and ends with 0. Neither changes the index.
  An independent check went further. With a stray folder such as `b/__pycache__`, `git diff` or `git describe --dirty` under that variable rewrote the index, and the next plain `git commit -a` deleted 54 files.
  Some editors and agents' tools set it for such reads. And a fetch from a second remote failed with "did not send all necessary objects".
- **Cause:** Git's `expand_index` ignores a tree that it cannot read. It stops only if it has tried to fetch that and failed, which it has done since 2.39. Any clone that lacks trees has this.
- **Fix:** Every client gets every tree. The cut is deleted, with the check of Git's version. The plan that sends missing trees at once stays, for clones from before the upgrade: without it, an independent check saw `git ls-files` make 380 fetches. `kedge clone` refuses a pack that lacks a tree.
  The feature that a server advertises has a new name, so a new `kedge clone` asks a server of format 9 for `blob:none`. It sets `extensions.partialClone` in every partial clone: without that, `git sparse-checkout disable` after `git remote remove` left an index that could not be committed.
- **Tried first:** To cut only for a token that cannot write. Another token pushed the damage.
- **Checked:** With all trees and no blobs, Git 2.39 and 2.56 staged nothing after `sparse-checkout add`, `disable` or `diff`, whether fetching was forbidden, the remote removed, or the server gone.
- **Cost:** For a `read` token, by `lab/checkouts` in a tree of 100,000 files: a folder of 1,003 files went from 1.87 to 5.68 MB, and one of 10,560 from 11.32 to 14.85 MB. For the first, a cold server reads 15 MB and not 11, and a warm one takes 32 ms of CPU and not 12 to 22, on a busy machine.
  For a million files it is [52.8 MB and not 11.3](../../decisions/folder-filter.md), which writers paid already. A later `git ls-files` makes no request, and made three.
- **Test:** `TestSparseCloneNeedsNoOtherTree` in `e2e`, `TestAShallowCloneGetsAllTreesAndOnlyItsFiles` in `upload`, and `TestASparseCloneChecksThatAllHasCome` in `clone`.
