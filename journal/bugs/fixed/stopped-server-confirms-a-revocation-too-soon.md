# A revocation was confirmed as soon as a dead server was called stopped

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check of [that fix](paused-server-counts-as-dead.md), with `stopped-server-confirms-a-revocation-too-soon.sh`. It was never released.
- **Showed:** A server died with a swap on its way. After `kedge bucket format --stopped`, a revocation was confirmed, and the token's push applied 2 s later.
- **Cause:** The command deleted the server's entry. The operator knows that the process has ended, but not that its last writes have.
- **Fix:** It marks the entry, which is then removed an hour later, as after a crash.
- **Test:** `TestRevocationIsUnconfirmedJustAfterAServerIsCalledStopped` and `TestServerThatIsCalledStoppedKeepsItsEntryForAnHour`.
- **Cost:** That hour.
