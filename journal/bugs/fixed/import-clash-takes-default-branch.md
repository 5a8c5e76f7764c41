# An import made a branch that it had left out the default one

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the fix for [an import that was stuck on a clash](import-stuck-on-a-clash.md).
- **Showed:** The source renamed its default branch `release` to `release/2`. The import left that ref alone and said so, but made it the default, so every clone checked out nothing.
- **Cause:** That fix let a run reach its last step without the default branch.
- **Fix:** A branch that was left out, and that the repository lacks, does not become the default.
- **Test:** `TestImportDoesNotMakeABranchThatItLeftOutTheDefault` in `admin`.
