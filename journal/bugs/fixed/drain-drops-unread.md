# A busy server's drain closes, with no answer, requests that it had not yet read

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the promises, on an overloaded machine.
- **Showed:** A server was 2 to 7 s behind when SIGTERM came. 38 requests that had been sent before it got a closed connection. Nothing was lost. With a pause of 2 s in place of the load, all of 800 failed, and with `--drain-grace 2s` none did.
- **Cause:** After the grace, which was 0 by default, Go's HTTP server finishes only the requests whose handlers have begun. It closes connections with unread bytes, and those that it has not accepted.
- **Fix:** The drain no longer uses `http.Server.Shutdown`. It has the port drop new SYNs, accepts what waits, and closes it. A connection then ends with its next answer,
  or after half a second in which the server waited for a request on it and the kernel held no byte. A longer grace alone would only have narrowed the fault.
- **The default grace** is now 7 s. With 0, an independent rolling restart failed 82 requests, since no balancer had time to see `/readyz` fail. HAProxy's default checks take up to 6 s,
  and Docker kills after 10. To end the grace once requests stop coming was not built: a quiet moment does not show that the balancer has noticed.
- **Test:** `TestDrainAnswersARequestThatItHadNotYetRead`, `TestDrainAnswersAllThatReachedAPausedServer` and `TestRollingRestartWithDefaultSettings` in `e2e`. Each fails without the fix.
