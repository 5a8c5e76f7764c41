# `kedge landing add --follow` failed when its server restarted

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the clients.
- **Showed:** It exited with 1, as for a landing that was dropped, and the change then landed.
- **Cause:** It gave up at the first error in reading the events.
- **Fix:** It tries again through outages. Any other failure says that the landing was stored.
- **Test:** `TestFollowingALandingOutlastsAnOutage` in `admin`.
