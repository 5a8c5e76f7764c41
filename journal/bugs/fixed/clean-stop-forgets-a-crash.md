# A revocation was confirmed if a crashed server had been restarted twice

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check.](../../reviews/rules-secrets.md)
- **Showed:** A server was killed, started, and then stopped cleanly. `kedge token revoke` said "Revoked", though a write of the first run could still land.
- **Cause:** The second run took over the first one's entry, and removed it when it stopped.
- **Fix:** It leaves the entry for as long as [the crash counts](../../decisions/revoked-with-proof.md). That time now begins at the crash, and not at the restart.
- **Test:** `TestRevocationIsConfirmedOnlyIfEveryServerHasStoppedCleanly` in `e2e`, and `TestCrashCountsForAnHourHoweverLateTheRestart` in `cluster`.
