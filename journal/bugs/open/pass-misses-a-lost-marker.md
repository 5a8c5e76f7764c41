# A pass does not report the source's loss of an empty key

2027-01-09. **Open.** Class: broken promise.

- **Found by:** The work on [the copier's audit](../fixed/pass-misses-a-loss-that-it-has-copied.md).
- **Shows:** The source loses a key under `forks/`, `expiring/`, `hooks/`, `revoked/`, `erased/` or format 4's `holds/`. The copy keeps those that it needs, and passes succeed.
- **Cause:** The audit covers only files, pins and memberships.
- **Left:** Nothing was built. No command puts such a key back, so a pass that failed for one could never be made to succeed. `take-back` would have to write them first.
- **Test:** `TestPassReportsTheLossOfAnEmptyKey` in `bucketcopy` is expected to fail.
