# A starting server held every request for minutes if the store answered reads but not swaps

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** An independent check.
- **Showed:** In an independent check, a server started while half of the store's replies to it were held. 715 requests got no byte in 90 s, and neither did `/readyz`.
- **Cause:** A request waits for the start, and only an outage ended that wait. The monitor's reads were answered, so it saw none, while the probe of the store waited for its swaps.
- **Fix:** After 10 s the request gets 503, which says that the server is still starting.
- **Test:** `TestStartingServerHoldsNoRequestForLong` in `server`.
- **Cost:** If a start takes over 10 s, the earliest requests are refused where they would have been served late.
