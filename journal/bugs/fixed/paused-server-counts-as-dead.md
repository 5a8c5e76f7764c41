# A server that was paused for an hour counted as dead

2027-01-10. **Fixed.** Class: security.

- **Found by:** The guarantees admitted it.
- **Showed:** A revocation was confirmed while that server still had a change of the token's in flight, which applied once it woke.
- **Cause:** Its entry was removed by its age alone.
- **Fix:** As for [an old server](upgrade-forgets-running-old-servers.md): a paused process still holds its port, and a frozen machine refuses nothing. To start a server under the same name is taken as the operator's word that the earlier run has ended. A lease that the server checks before each write was not built, since a pause can come between the check and the write.
- **Test:** `TestUnheardServerKeepsItsEntryUntilItsProcessHasEnded` in `cluster`; `TestRevocationIsUnconfirmedJustAfterAServerIsCalledStopped` in `lab/e2e`.
- **Cost:** After a machine has vanished with its address, no revocation is confirmed until an operator gives `--stopped`. The command's error and the servers' logs say so. The token is refused within 30 s all the same.
