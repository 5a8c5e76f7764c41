# The refusal of a streamed request was destroyed by a reset

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** Behind nginx, the 401 for a chunked body of 3 MB often reached the client as 502.
- **Cause:** Package http closes in stages only if the unread body has a stated length.
- **Fix:** The connection does the same for a streamed one: it closes its sending side, and the rest half a second later.
- **Cost:** Such a request keeps its socket for half a second more.
- **Test:** `TestRefusedStreamIsClosedInStages` in `flow` failed without the fix.
