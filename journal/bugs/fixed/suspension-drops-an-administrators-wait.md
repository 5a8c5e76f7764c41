# An administrator could not change a suspended owner's queued branch

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A push with `-o wait`, by a token with admin access to `*`, was accepted and then dropped as "suspended". A queued branch takes no other change.
- **Cause:** The stored order did not say that the token is one which no suspension stops.
- **Fix:** From format 10 it does. Format 9's servers refuse an order with a field that they do not know, so until then the queue must be turned off.
- **Cost:** Three bytes in such an order.
- **Test:** `TestAdministratorsChangeLandsThroughASuspendedOwnersQueue` in `lab/e2e`.
