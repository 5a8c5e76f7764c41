# A repository that was larger than one push could not be restored

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the operator's procedures](../../reviews/checked-operations.md).
- **Showed:** In an independent check, a repository of 57 MiB with one branch was exported, and gained one commit. `kedge import --replace` sent all 57 MiB.
  With a lower `--max-push-bytes` it is refused, though the server lacks nothing. The guide said that it sends only what the repository's refs do not reach.
- **Cause:** The command left out only the history of tips that the backup has. It never has the tip of a branch that has moved on.
- **Fix:** It reads the default branch's history from the server, back to commits that the backup has, and leaves out theirs too. The guide says what is still sent, and what to do if that is too much.
  At first it stopped at any page that ended with such a commit, so an old branch that had been merged since was still sent. It now follows each line of a merge.
- **Test:** `TestReplaceOfARepositoryThatIsLargerThanOnePush` and `TestReplaceLeavesOutAnOldBranchThatWasMergedSince` in `admin`.
- **Cost:** One request for each 1,000 commits of the default branch, back to the oldest that the backup lacks, and at most 1,000 requests.
