# An administrator could not clone a suspended owner's public repository

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `suspension-shuts-out-the-administrator.sh`.
- **Showed:** `git clone`, `kedge clone` and `kedge mirror` got 403, with a token for everything.
- **Cause:** Git first asks with no token, and sends it only after a 401.
- **Fix:** A request with no token is asked for one. The API, whose clients send theirs at once, still answers 403.
- **Test:** `TestAdministratorsGitIsAskedForItsTokenByASuspendedPublicRepository` in `lab/e2e`.
- **Cost:** None.
