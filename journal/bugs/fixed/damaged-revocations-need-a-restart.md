# With no rollback, a damaged disk can make a server refuse good tokens until it is restarted

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the fix for [forgotten revocations](../fixed/damaged-root-forgets-revocations.md).
- **Showed:** A server with `--memory 256MiB` knew of 24,000 revocations, and was paused through 18,000 more. Upkeep swept its tables, with `--retain 5s`, and its disk damaged their roots.
  It then answered a good token with 503, and logged that the bucket had been rolled back. Its `/readyz` answered 200.
- **Cause:** The log had moved too far on to show that it continues the one that the server knew, and the server could no longer compare their entries. A rollback that many changes have followed looks the same.
- **Fix:** `/readyz` now fails and says what to do, so traffic goes elsewhere. The error no longer claims that there was a rollback.
  Before it refuses, the server now also asks the bucket whether the log continues the one that it knew. The log's pages show that, and so do the fingerprints that a sweep keeps.
  It refuses only if the log was rolled back, or the bucket has no proof: an older release swept it, or it has moved on by 30 million records.
- **Test:** `TestServerThatIsFarBehindOutlastsADamagedTable` in `revocation`. The refusal was deleted when [a rollback came to stop the service](../../decisions/fence.md).
- **Cost:** Such a server reads the pages since its position, once.
