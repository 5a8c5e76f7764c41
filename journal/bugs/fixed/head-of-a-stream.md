# HEAD of a stream never returned

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** The next request on the connection hung, and a stranger could keep every watcher's place after leaving.
- **Cause:** An answer to HEAD writes nothing, so no write ever failed.
- **Fix:** The feed, the console's timeline, archives and bundles return after their headers.
- **Test:** `TestHeadOfAStreamEnds` in `internal/server/api`.
