# Over HTTP, `--push` cannot write `refs/heads/x` on a host that has `refs/heads/refs/heads/x`

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of the rebuilt mirror.
- **Showed:** That ref is named and left, with status 1. The others are copied.
- **Cause:** `git push` takes even a full name for the other one. The lease keeps it from being overwritten.
- **Fix:** Such a ref is written through a pattern, which Git takes literally, and deleted as `heads/x`.
- **Left:** HTTP. Git hands its helper the full name, which is then matched again. Use SSH, or rename the namesake on that host.
- **Test:** `TestPushCopiesARefThatGitTakesForAnother` in `internal/admin`. `TestPushOverHTTPCopiesARefThatGitTakesForAnother` is expected to fail.
