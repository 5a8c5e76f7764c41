# A view in a URL lost its last slash, and showed other agents' branches

2027-01-05. **Partly fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** `URL/only/agent/4/`, the form that the guide gave, listed `agent/42/x` too. `git push --prune` through it deleted that branch, and `--mirror` put back an older value.
- **Cause:** Git ends a URL with a slash if it has none, so `/only/agent/4` and `/only/agent/4/` make the same request. A slash that was spelled `%2F`
  did arrive, but the redirect for JGit, libgit2, go-git and Dulwich cleaned it away.
- **Fix:** The guides give `/only/agent/4%2F`, and the redirect keeps that slash, [with a star after it](../fixed/jgit-loses-a-views-slash.md). A push is refused if it would delete or force a ref that its URL shows only when it is not
  read as a folder. So nothing is lost, whichever was meant. A view that ends in `*`, `-`, `_` or `.` is taken for a bare prefix. A token's view has always kept its slash.
- **What is left** is the listing. `/only/feat` is promised to list `feature`, and `/only/feat/` should not. The requests are the same to the byte, so no server can give both.
  To end every view at a slash would trade refs that are shown unasked for refs that are missing without a word, from clones and backups that rely on the promise.
  To choose by whether the folder exists would let any writer hide others' refs, and would still be wrong for an agent with no branch yet.
  To refuse the listing whenever the two readings differ would refuse `/only/feat` whenever there is a `feature`, which is all that it is for.
- **Test:** `TestPushThroughAViewHarmsNoNeighbour` and `TestViewOfAFolderHasNoOtherAgentsBranch` in `lab/e2e`. The latter's case with a plain slash is expected to fail.
- **Cost:** To delete or force `feature` through `/only/feat`, the URL now needs a star. The refusal says so.
