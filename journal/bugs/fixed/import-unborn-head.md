# An import made a branch that did not exist the default of a live repository

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of import, export and the commands](../../reviews/checked-admin.md).
- **Showed:** The source was made by `git init --bare`, and given only `main`. After an import, with or without `--replace`, the default branch
  was `master`: clones checked out nothing. A new repository got the same, and a token without admin access failed.
- **Cause:** The fix for [a default branch that has no commit](import-leaves-data-out.md) took every such HEAD for a choice.
- **Fix:** Such a HEAD is taken only by a repository with no branch and no default of its own. `master` gives way to `main`, unless the source
  is an export.
- **Test:** `TestHeadThatGitInitLeftIsNoDefaultBranch` in `internal/admin`.
- **Cost:** An export's `config` has `kedge.exported`.
