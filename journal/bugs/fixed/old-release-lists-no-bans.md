# A move from a release of format 6 drops its bans

2027-01-09. **Fixed.** Class: security.

- **Found by:** A review of the fixes to the mirror.
- **Showed:** A purged object can be pushed to the new cluster. `--finish` warns of it, and exits with 0. An export through such a server has no bans either.
- **Cause:** That release has no route that tells them, nor whether there are any. Earlier ones have no bans.
- **Fix:** `--finish` and the export fail if the release can purge, and does not tell. To upgrade its servers, or to export with `--bucket`, brings the bans. `--skip-unknown-bans` goes ahead without them.
  A ban takes a position and makes no event, so a repository that is no fork, and has an event at every position, needs none of that.
- **Test:** `TestMoveFromAReleaseThatListsNoBansKeepsThem` in `internal/admin`. Moves from the real programs of formats 1, 2, 5, 6 and 7 were also run.
- **Cost:** Most repositories that have been in use on format 6 are refused, whether or not anything was purged.
