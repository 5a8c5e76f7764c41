# With no rollback, a damaged disk can make a server refuse good tokens until it is restarted

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of the fix for [forgotten revocations](../fixed/damaged-root-forgets-revocations.md).
- **Showed:** A server with `--memory 256MiB` knew of 24,000 revocations, and was paused through 18,000 more. Upkeep swept its tables, with `--retain 5s`, and its disk damaged their roots.
  It then answered a good token with 503, and logged that the bucket had been rolled back. Its `/readyz` answered 200.
- **Cause:** The log had moved too far on to show that it continues the one that the server knew, and the server could no longer compare their entries. A rollback that many changes have followed looks the same.
- **Fix:** `/readyz` now fails and says what to do, so traffic goes elsewhere. The error no longer claims that there was a rollback.
- **Left:** The server still needs a restart. The refusal was kept, since without it a revoked token can be admitted, which is worse. To refuse only on proof of a rollback would open that hole again for a server that is as far behind.
  The log's pages could prove its descent until they too are swept. That was not built.
- **Test:** `TestServerThatIsFarBehindOutlastsADamagedTable` in `revocation` is expected to fail. `TestServerThatHasLostRevocationsAdmitsNobody` checks the flag that `/readyz` reads.
