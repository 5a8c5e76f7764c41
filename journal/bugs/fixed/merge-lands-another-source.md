# A late merge landed a source that was made or deleted after its position

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the core.
- **Showed:** A copy of a squash landed the later commits of a branch that was made after its position. With the branch deleted, it landed an older tag of that name.
- **Cause:** [The first fix](late-merge-lands-later-commits.md) passed a source that was absent at the position, and looked only at the ref that has the name now.
- **Fix:** The events say whether any ref that the name could mean has left a value since. If so, the name must have meant the same commit then.
- **Cost:** A merge that names a position reads the events since it.
- **Test:** `TestMergeLandsNoOtherSourceThanItsPositionHad`.
