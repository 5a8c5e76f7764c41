# Over HTTP, `--push` could not write `refs/heads/x` on a host that has `refs/heads/refs/heads/x`

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the rebuilt mirror.
- **Showed:** That ref was named and left, with status 1. The others were copied.
- **Cause:** `git push` takes even a full name for the other one. The lease keeps it from being overwritten.
- **Fix:** Such a ref is written through a pattern, which Git takes literally, and deleted as `heads/x`.
  Over HTTP, `git push` hands its helper the full name, which is then matched again. So for such a ref the mirror gives the pattern and the lease to that helper itself.
- **Test:** `TestPushCopiesARefThatGitTakesForAnother` and `TestPushOverHTTPCopiesARefThatGitTakesForAnother` in `internal/admin`. The second replaces a test that wanted the ref to be named and left.
- **Cost:** A push for each such ref. Git's `http.*` and `credential.*` settings apply to it, but not `push.*`.
