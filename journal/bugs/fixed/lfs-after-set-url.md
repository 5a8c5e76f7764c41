# After `git remote set-url`, a push succeeded without its LFS objects

2027-01-08. **Fixed.** Class: lost data.

- **Found by:** An independent check.
- **Showed:** A repository was moved by changing its remote's URL. `git push` exited with 0, and no clone could check the files out. Once the old host is gone, so are they.
- **Cause:** Git LFS sends nothing that the remote's tracking refs reach, and those were the old host's. Kedge did not look at a push's pointers.
- **Fix:** A push, a landing or an API commit is refused if a new blob is a pointer, at a path with `filter=lfs`, to an object that [the catalog](../../decisions/lfs-catalog.md) lacks. Each step runs only if the last found something:
  1. While a blob is in memory to be hashed, its first KiB is searched for the oid's line.
  2. The pack's pointers are looked up, and those that are missing again in a confirmed snapshot.
  3. The new trees of each new commit are searched for a path of one, and its attributes read.

  A landing is checked after its merge, since the rule may be in the target's `.gitattributes`. A commit passes if its `.lfsconfig` names a server, and so does all history
  if a pushed tip's does. The setting `external_lfs` and the option `allow-missing-lfs` skip the check. Imports give the option, and restores are not checked.
- **Not chosen:**
  - *Any pointer, at any path.* It needs no search, but refuses the test data and manuals of tools that handle pointers. A landing from another repository keeps that stricter rule.
  - *Any `.lfsconfig` in the push excuses it.* Removing that file is how a team moves its objects here, and that push is the one to check.
  - *Pointers that are stored already.* An imported history with lost objects could then never be merged or renamed. So a pointer that is pushed untracked, and tracked by a later push, passed, [until that was fixed](pointer-tracked-later.md).
- **Test:** `TestPushAfterSetURLIsRefusedAndItsAdviceWorks`, `TestWhichPointersNeedTheirObjects`, `TestEveryDoorChecksPointers` and `TestImportsAndRestoresBringPointersWithoutObjects` in `internal/server/lfs`.
- **Cost:** Step 1 takes 0.2 µs for a source file, and is all that a push with no pointers pays. `git push --mirror` is the same bytes as any push, so it too needs the objects first, or the option.
