# A shallow fetch looked for copied files in only one of the client's branches

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the search for copies](copied-files-sent-again.md).
- **Showed:** A depth-1 clone had two branches, and one copied a folder. `git fetch --depth=1` got 5 MB, where Git's server sent 243 bytes. So it was past a merge of many branches that the clone had.
- **Cause:** For a commit at the cut, only the client's commit that was nearest by level was searched, and that could be another branch's.
- **Fix:** Where history is cut, the trees of all the client's commits are searched, after the nearest. Both kinds of plan get them from one function.
- **Test:** `TestShallowFetchSendsNoFileThatAnyBranchOfTheClientHas` in `lab/e2e`.
- **Cost:** Two lookups for each commit that the client names, in a shallow fetch of over 64 KiB of files. The search keeps [its bounds](../open/cheap-copies-sent-again.md).
