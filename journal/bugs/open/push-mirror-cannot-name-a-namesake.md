# `--push` cannot create `refs/heads/x` on a host that has `refs/heads/refs/heads/x`

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of the rebuilt mirror.
- **Showed:** That ref is named and left, with status 1. The others are copied.
- **Cause:** `git push` takes even a full name for the other one. The lease keeps it from being overwritten.
- **Fix:** Not made. A refspec with a pattern might be taken literally. Until then, delete or rename the namesake on that host.
- **Test:** `TestPushCopiesARefThatGitTakesForAnother` in `internal/admin`.
