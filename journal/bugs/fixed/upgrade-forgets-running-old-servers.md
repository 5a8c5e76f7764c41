# In an upgrade, a running old server was taken for dead

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `upgrade-forgets-running-old-servers.sh`.
- **Showed:** Ten minutes into an upgrade from format 8, `kedge token revoke` exited with 0, and the token then pushed through an old server. The level could be raised beside that server.
- **Cause:** New servers removed an entry that was over 70 minutes old, if they had not heard its server for ten. A server of format 8 writes its entry once, and cannot be heard.
- **Fix:** Silence removes no entry. Its server's address must refuse connections, or have become another's. For an entry of format 8, whose age says nothing, that must last an hour. `kedge bucket format --stopped` has an entry removed, an hour later, on the operator's word.
- **Test:** `TestUnheardServerKeepsItsEntryUntilItsProcessHasEnded` and `TestOnlyAnAddressShowsThatAServerHasEnded` in `cluster`.
- **Cost:** Each server reads each such entry, and dials its address, once in ten minutes. See also [the paused server](paused-server-counts-as-dead.md).
