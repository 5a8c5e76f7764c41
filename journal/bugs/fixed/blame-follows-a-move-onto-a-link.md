# Blame followed a move onto a symbolic link, and Git does not

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** After `git mv -f real README`, where `README` was a link, Git blamed that commit, and Kedge an earlier one.
- **Cause:** A file of another type was taken for an absent one. Git looks for a rename only if the path had nothing, or a folder.
- **Fix:** So does Kedge. That covers a move onto a submodule too.
- **Test:** `TestBlameFollowsNoMoveOntoAnotherTypeOfFile`.
