# A server that was starting refused API calls in plain text

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of every promise.
- **Showed:** A restart during an outage gave 503 with no JSON, which clients take for an unknown outcome.
- **Cause:** One answer served every path.
- **Fix:** Under the API's prefix it has the API's form.
- **Test:** `TestStartingServerRefusesTheAPIInItsOwnForm`.
