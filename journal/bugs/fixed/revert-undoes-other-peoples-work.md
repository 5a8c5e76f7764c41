# A revert of a merge kept the bad change, and removed everyone else's

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `revert-undoes-other-peoples-work.sh`.
- **Showed:** An agent pulled `main` into its change, which then landed by a fast-forward. A revert of the printed id took out what others had landed, left the change, and reported success.
- **Cause:** The base of any merge was its first parent. After `git pull` that is the change, and the branch is the second.
- **Fix:** The log is asked how the branch last came to the merge, by a landing, the queue or a push. If that was from one of its parents, that is the base. Otherwise the revert is refused, and names the parents. Refusing every merge, as Git does, would have broken the revert of a merge that the server made.
- **Cost:** A revert of a merge with no base reads the branch's events back to that move, as one of a whole landing does. A merge that is older than the retention window, or came in the middle of a push, now needs `--base`.
- **Test:** `TestRevertOfAMergeKeepsWhatTheBranchHad` in `api`.
