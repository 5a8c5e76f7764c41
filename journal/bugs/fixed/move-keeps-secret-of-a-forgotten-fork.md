# A move kept a purged secret in the copy of a fork that its source had forgotten

2027-01-09. **Fixed.** Class: security.

- **Found by:** A second independent check of the fixes to the mirror.
- **Showed:** A fork was deleted a window before the purge, or the purge came between two runs of `'*' --finish`. That exited with 0.
- **Cause:** Only the deleted name's own bans were read, and only until its mirror was finished.
- **Fix:** Each `--finish` asks every such copy for every object that a repository of the pattern bans, and fails if it is served. That costs one fetch for each pair.
- **Test:** `TestFinishOfManyHeedsAPurgeThatLeftNoBanUnderADeletedName` in `internal/admin`.
