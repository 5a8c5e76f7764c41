# A view in a URL lost its last slash, and showed other agents' branches

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** `URL/only/agent/4/`, the form that the guide gave, listed `agent/42/x` too. `git push --prune` through it deleted that branch, and `--mirror` put back an older value.
- **Cause:** Git ends a URL with a slash if it has none, so `/only/agent/4` and `/only/agent/4/` make the same request. A slash that was spelled `%2F`
  did arrive, but the redirect for JGit, libgit2, go-git and Dulwich cleaned it away.
- **First fix:** The guides gave `/only/agent/4%2F`, and a push was refused if it would delete or force a ref that its URL showed only when it was not read as a folder.
  Nothing was lost after that, but the listing stayed wrong: `/only/feat` was promised to list `feature`, `/only/feat/` should not, and the requests are the same bytes.
- **Fix:** The promise changed. A view `x` is the ref `x` and the folder `x/`, in a URL or a token. A bare prefix needs `*`, unless it ends in `-`, `_` or `.`.
  The refusal of pushes is gone. A token's `x/` still leaves out the ref `x`, so no token sees more than it did.
- **Not chosen:** To decide by whether the folder exists would let any writer hide others' refs, and be wrong for an agent with no branch yet.
  To refuse whenever the two readings differ would refuse `/only/agent/4` whenever there is an agent 42.
- **Test:** `TestViews`, `TestPushThroughAViewHarmsNoNeighbour` and `TestViewOfAFolderHasNoOtherAgentsBranch` in `lab/e2e`; `TestNarrowedViewShowsNoMore` in `auth`.
- **Cost:** A URL or a token that relied on a bare prefix lists less, without a word, until it is given a star.
