# Git LFS did not work through `URL/active`

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the last fixes to LFS, revocation, views and the client](../../reviews/checked-fronts.md).
- **Showed:** `git push URL/active` of an LFS file failed with "Repository or object not found". The guide says that `git lfs` finds its server from a view's URL too.
- **Cause:** git-lfs adds `.git` to a URL that does not end so, and asks for `…/active.git/info/lfs`. The route took only `…/active/info/lfs`.
- **Fix:** It takes both.
- **Test:** `TestGitLFSFindsItsServerThroughEveryFormOfURL` in `lfs`.
