# A warm or restarted server built on what the bucket no longer had

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** Known from an earlier round.
- **Showed:** A restarted server acknowledged pushes on top of a cached pack that the bucket lacked. Earlier, an idle server had spliced a restored log onto its old state.
- **Cause:** Nothing checked a cache that had outlived its server. And a position was taken for an identity.
- **Fix:** Both had been fixed before this round, and an independent check confirms it. Each file of an earlier run is [looked for](../../decisions/lost-files.md) before the first push that needs it,
  which is refused, with the way to repair, if the file is gone. [Fingerprints](../../decisions/restored-logs.md) tell a restored log from the one that it replaced.
- **Test:** `TestRestartedServerDoesNotBuildOnItsCache` in `e2e`, and `TestWarmReplicaFollowsARestoredLog` in `replica`.
