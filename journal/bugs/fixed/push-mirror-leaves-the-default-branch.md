# `kedge mirror --push` does not set another host's default branch

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** After the default branch changed here, a pass over HTTP said what to set, and exited with status 0. The other host's clones still got the old one, so the two were not equal.
- **Cause:** Git's protocol cannot push a symbolic ref. Only in a bare repository on the same machine can the mirror set it.
- **Fix:** It still cannot, but each pass exits with status 3, and says what to set, until the two are equal. See [the decision](../../decisions/mirror-destroys-nothing.md).
- **Test:** `TestPushFailsUntilTheOtherHostHasTheDefaultBranch` in `internal/admin`.
