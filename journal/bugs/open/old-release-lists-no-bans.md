# A move from a release of format 6 drops its bans

2027-01-09. **Open.** Class: security.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** A purged object can be pushed to the new cluster. `--finish` warns of it, and exits with 0. An export through such a server has no bans either.
- **Cause:** That release has no route that tells them, nor whether there are any. Earlier ones have no bans.
- **Fix:** None through its servers. Upgrade the old cluster's servers first, which needs no new format level, or export with `--bucket`, or repeat the purges.
- **Test:** `TestMoveFromAReleaseThatListsNoBansKeepsThem` in `internal/admin`.
