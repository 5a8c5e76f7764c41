# A view in a URL lost its last slash, and showed other agents' branches

2027-01-05. **Partly fixed.** Class: wrong answer.

- **Showed:** `URL/only/agent/4/`, the form that the guide gave, listed `agent/42/x` too. `git push --prune` through it would delete that branch, if the token may write it.
- **Cause:** Git ends a URL with a slash if it has none, so `/only/agent/4` and `/only/agent/4/` make the same request. A slash that was spelled `%2F`
  did arrive, but the redirect for JGit, libgit2, go-git and Dulwich cleaned it away.
- **Fix:** The guides give `/only/agent/4%2F`, and the redirect keeps that slash. **What is left** is the plain slash, which no server can see. To end every view at
  a folder would hide the refs of one such as `/only/release-`, and `--prune` would then skip them without a word. A token's view has always kept its slash.
- **Test:** `TestViewOfAFolderHasNoOtherAgentsBranch` in `lab/e2e`, whose case with a plain slash is expected to fail.
