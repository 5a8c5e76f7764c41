# A waiting revert outlived a revert that Git had made

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** While its check hung, the commit was reverted with `git revert`, and later brought back. The old revert then landed.
- **Cause:** Only another revert by a server, of the very same commits, ended it.
- **Fix:** At its turn a revert looks at the branch's first parents since it was made. It is dropped if one of them has left it nothing to do.
- **Cost:** A revert reads those commits, up to 65,536. Beyond the latest 1,000 it looks at the files only of those with Git's message for a revert.
- **Test:** `TestARevertIsDroppedIfItsChangeHasGoneAndComeBack` in `api`.
