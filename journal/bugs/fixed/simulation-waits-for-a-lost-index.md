# A simulated administrator waited for ever after a restore to an empty bucket

2027-01-09. **Fixed.** Class: test.

- **Found by:** A run of CI.
- **Showed:** Seed 33555819 timed out, as it then did in 30 of 80 replays.
- **Cause:** The backup was older than the repository. A write that was on its way left a file of the lost log, so servers refused to begin another, and said what to do. No simulated operator did it, and the administrator repeated its request without end.
- **Fix:** Once a server says so, the operator deletes those files, if there is still no index. A real one would run `kedge bucket begin-again`, whose skipped positions the referee cannot follow. It is now a violation to say so with no such restore, or to leave the administrator unanswered for ten minutes.
- **Test:** `TestRestoreOfABackupThatIsOlderThanTheRepository` in `lab/sim`.
