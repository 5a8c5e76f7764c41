# A starting server's refusal had no request id

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A server that started in an outage answered 503 with no `X-Request-Id`, so its line in the access log could not be found. A stopped cluster's refusals had the same gap.
- **Cause:** Both answer before the handler that names requests.
- **Fix:** Both name the request, by the same function.
- **Left:** A request that flow control turns away still has no id.
- **Test:** `TestStartingServerNamesTheRequestThatItRefuses` in `server` failed without the fix.
