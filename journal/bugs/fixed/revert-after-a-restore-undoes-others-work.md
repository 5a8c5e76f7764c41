# After a restore, the revert of a merge removed other people's work

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** A change landed as a merge. Its agent forced the change over `main`, and `repo restore` undid that. `kedge revert` of the merge then exited with 0, kept the change, and removed everyone else's files.
- **Cause:** The parent to keep was taken from the branch's latest move to the merge, which was the restore.
- **Fix:** It is taken from the earliest. If the branch had just been forced to that parent, or had left the merge before, the revert is refused, and asks for `--base`.
- **Cost:** Up to 10,000 more of the branch's moves are read, for the revert of a merge that names no base.
- **Left:** It can still be misled if the force-push and all before it have expired, and the move back has not. Or if a branch that never stood at the merge was forced below its parent, and pushed forward again in steps.
- **Test:** `TestRevertOfAMergeKeepsWhatTheBranchHad` in `api`.
