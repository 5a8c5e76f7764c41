# A late merge landed a ref that had taken its source's name

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of that day's fixes.
- **Showed:** A merge of the tag `v1` named a position, and landed a branch `v1` that was made afterwards. One of `HEAD` landed a later default branch.
- **Cause:** [The check](merge-lands-another-source.md) counted only refs that had left a value.
- **Fix:** If the ref that has the name was written since, or `HEAD` has changed, the name is resolved at the position too.
- **Cost:** One more lookup for such a merge. Below format level 7 no former default branch is known, so name the branch.
- **Test:** `TestMergeLandsNoRefThatHasTakenItsSourcesName`.
