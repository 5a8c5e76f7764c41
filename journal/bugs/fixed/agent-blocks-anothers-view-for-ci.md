# One agent blocked the view of another's branches, for a token whose view covered both

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that caused it](../open/submodule-gets-its-parent.md). No release had it.
- **Showed:** CI had a token with the view `agent/`. Once agent 7 had pushed a branch with the submodule `../42`, CI's clone of `URL/only/agent/42` was refused.
- **Cause:** All of a token's view counted as its own branches, though many writers may share it.
- **Fix:** A token's view counts only against a URL's view with which it shares no ref. That URL would list nothing but the default branch, so the refusal hides no branch.
  That left agents that share a prefix, each of which could have the other refused a view. So a branch now counts only if the name came from the asking agent or an administrator, or that agent pushed the branch last. An agent is a subject with its `agent`.
- **Left:** Tokens with the same subject, agent and a shared prefix are one agent to the log.
- **Cost:** A token whose view covers both names can get the parent for a submodule, as in the last release. So can one that checks out another agent's branch under a shared prefix: that request is the blocked one, to the byte.
- **Test:** `TestNoAgentCanBlockAnothersView` and `TestAgentsThatShareAPrefixCannotBlockEachOthersViews` in `lab/e2e`.
