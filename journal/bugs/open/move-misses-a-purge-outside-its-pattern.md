# A move can keep a purged secret in the copy of a forgotten fork

2027-01-09. **Open.** Class: security.

- **Found by:** A second independent check of the fixes to the mirror.
- **Showed:** A fork is copied, and is deleted at the source a window before its parent is purged. If the parent is outside the pattern, `--finish` exits with 0, and the copy serves the secret. By reading, the same holds if the parent has been deleted too.
- **Cause:** The source no longer knows the fork, so its name gets no ban. The mirror knows only the bans of the living repositories of its pattern.
- **Fix:** [Made for those](../fixed/move-keeps-secret-of-a-forgotten-fork.md). The rest needs a list of a cluster's bans, which a token for one owner may not read.
- **Test:** `TestFinishOfOneOwnerHeedsThePurgeOfAnother` in `internal/admin`.
