# A move, or an export and an import, dropped bans and lifetimes

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the mirror.
- **Showed:** A stale clone pushed a purged secret to the new cluster, which served it. Forks lived for good.
- **Cause:** Only the settings were copied, and no route told the bans.
- **Fix:** `GET ~/name` tells them, and an export stores them. The mirror and the import purge them on the target, which also removes what was copied before the purge. A lifetime is part of the mirror's record in the log. [Older sources](../fixed/old-release-lists-no-bans.md) cannot tell their bans.
- **Test:** `TestBansAndLifetimesSurviveAMove`, `TestMirroredForkEndsWithItsLifetime` in `internal/admin`.
- **Cost:** A token that can read every ref can read the banned ids. The import of such an export needs an administrator.
