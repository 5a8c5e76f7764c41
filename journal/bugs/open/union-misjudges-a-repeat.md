# In a `merge=union` file, a repeated landing can still be misjudged

2027-01-09. **Partly fixed.** Class: wrong answer.

- **Found by:** An independent check of [the fix for doubled lines](../fixed/repeated-squash-doubles-a-line.md).
- **Showed:** A repeated squash doubled a line that it had moved. It still brings back one that has since been corrected.
  Since that fix, a landing that was reverted also gets a conflict if someone has added one of its lines elsewhere. That is the lesser fault, so the fix stays.
  Since 08eced0a, a reverted move also conflicts once an unrelated line has been added beside it. That was seen once.
- **Cause:** Counts of lines cannot tell a revert from an edit.
- **Fix:** A moved line counts as an added one does.
- **Left:** A corrected line gives the same three texts as a revert that is followed by another's new line. Only the file's history since the first landing tells them apart.
  To find that landing reads all of the branch's retained events, and would be needed for nearly every landing of such a file. That calls for an index of landed sources, which has not been built.
- **Test:** `TestRepeatedSquashDoublesNoLineThatItMovedInAUnion` in `lab/e2e`. `TestRevertedUnionLandsAgainThoughAnotherHasAddedOneOfItsLines` is expected to fail.
