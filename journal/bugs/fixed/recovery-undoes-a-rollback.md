# After a recovery, `mirror --push` undid a rollback on the other host

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the clients and connectors, on 9bc05f7a.
- **Showed:** The other host was rolled back while Kedge was down. The first pass from the backup put the bad commit back.
- **Cause:** [The fix for recoveries](push-mirror-follows-a-recovery.md) forgot all that had been copied, so any value in the log counted as lag.
- **Fix:** The last copied value is remembered. The whole log may vouch for that one, and only later events for any other.
- **Test:** `TestPushMirrorKeepsWhatARecoveredLogHasLost` now has the rollback too. It fails without the fix.
