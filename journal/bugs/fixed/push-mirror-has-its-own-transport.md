# `--push` failed where `git push` worked

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the mirror.
- **Showed:** It ignored the credential helper if the URL had a user, `.netrc`, `core.sshCommand`, `insteadOf` and the host's capabilities. It failed in each pass for a folder that was named without its `.git`.
- **Cause:** It spoke the protocol itself, and knew only some of Git's settings.
- **Fix:** It runs `git push`, with a lease for each ref. Its own transport is gone.
- **Test:** `TestPushWorksWhereGitPushDoes`, `TestPushTouchesOnlyTheRefsThatItNames` in `internal/admin`.
- **Cost:** The lag, as measured with the [plan](../../decisions/mirror-plan.md). It must now be allowed to read the other host.
