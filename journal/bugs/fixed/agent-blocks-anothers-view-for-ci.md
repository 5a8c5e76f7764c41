# One agent blocked the view of another's branches, for a token whose view covered both

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that caused it](../open/submodule-gets-its-parent.md). No release had it.
- **Showed:** CI had a token with the view `agent/`. Once agent 7 had pushed a branch with the submodule `../42`, CI's clone of `URL/only/agent/42` was refused.
- **Cause:** All of a token's view counted as its own branches, though many writers may share it.
- **Fix:** A token's view counts only against a URL's view with which it shares no ref. That URL would list nothing but the default branch, so the refusal hides no branch.
- **Left:** A token's prefixes still count. So whoever may write under one of them can have that token refused another's view, until the view ends in `*`.
  Rights cannot tell such writers apart, and without the rule the agent gets its parent's files for a submodule, which is worse.
- **Cost:** A token whose view covers both names can get the parent for a submodule, as in the last release.
- **Test:** `TestNoAgentCanBlockAnothersView` in `lab/e2e`.
