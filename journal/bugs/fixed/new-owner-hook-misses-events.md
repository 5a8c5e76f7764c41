# A new webhook for an owner missed its first events

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `new-owner-hook-misses-events.sh`.
- **Showed:** In an upgrade, `kedge hook add 'acme/*'` exited with 0, and a push through an old server was never posted. Any server that was not heard did the same.
- **Cause:** An entry names the hooks that its server knows of, and one that is not told learns of a new hook within 30 s. The answer only counted such servers.
- **Fix:** If any is unheard, the answer waits out those 30 s. No server logs an event on an older list. A hook needs no proof that nothing is in flight, so a server that has come back from a crash now confirms it at once.
- **Test:** `TestNewOwnersHookGetsThePushesOfAServerThatWasNotTold` in `lab/e2e`.
- **Cost:** That call takes 30 s in an upgrade from format 8, and while a dead server is listed.
