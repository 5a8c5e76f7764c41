# Undoing a restore left the wrong default branch

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the operator's tools.
- **Showed:** After `export --at` and `import --replace`, as the first restore advised, the default branch did not exist, and clones checked out nothing.
- **Cause:** [An export of an earlier position had the present default branch](at-takes-todays-default-branch.md).
- **Fix:** It has that position's, in a rescue too.
- **Test:** `TestAnEarlierPositionHasItsOwnDefaultBranch`.
