# In a `merge=union` file, a repeated landing can still be misjudged

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent check of [the fix for doubled lines](../fixed/repeated-squash-doubles-a-line.md).
- **Showed:** A repeated squash doubles a line that it had moved, and brings back one that has since been corrected.
  Since that fix, a landing that was reverted also gets a conflict if someone has added one of its lines elsewhere. That is the lesser fault, so the fix stays.
- **Cause:** Counts of lines cannot tell a revert from an edit.
- **Left:** Two rules have been tried. Merging with the first landing's result as the base has not, and would never land a reverted change again.
- **Test:** `TestRevertedUnionLandsAgainThoughAnotherHasAddedOneOfItsLines` in `lab/e2e` is expected to fail.
