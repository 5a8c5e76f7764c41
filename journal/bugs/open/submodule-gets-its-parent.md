# A submodule that only a branch has can still be filled with its parent's files

2027-01-10. **Open.** Class: wrong answer.

- **Found by:** The journal admitted it.
- **Showed:** In a clone of `URL/only/agent/42`, `git submodule update --remote` filled `lib` with the parent's files, since a branch `agent/lib/x` existed. It needs a relative URL with no `.git`, which the default branch lacks.
  So it is if the token's view or prefix covers that name, beyond [the record's bounds](../../decisions/know-the-submodules.md), or before an older repository's first scan.
- **Cause:** The request is that of the view `agent/lib`, to the byte. [The fix](../fixed/submodule-without-suffix.md) refuses it only where that cannot let one agent block another's view.
- **Left:** Nothing more was tried. To put the view before the repository's name would end it, and break every URL in use.
- **Test:** `TestSubmoduleOfABranchIsNotItsParentThoughTheViewHasRefs` in `lab/e2e` is expected to fail.
