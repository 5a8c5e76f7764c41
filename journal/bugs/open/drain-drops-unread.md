# A busy server's drain closes, with no answer, requests that it had not yet read

2027-01-06. **Open.** Class: broken promise.

- **Found by:** An independent check of the promises, on an overloaded machine.
- **Showed:** A server was 2 to 7 s behind when SIGTERM came. 38 requests that had been sent before it got a closed connection. Nothing was lost. With a pause of 2 s in place of the load, all of 800 failed, and with `--drain-grace 2s` none did.
- **Cause:** After the grace, which is 0 by default, Go's HTTP server finishes only the requests whose handlers have begun. It closes connections with unread bytes, and those that it has not accepted.
- **Fix:** None yet. A default grace would only narrow it, and delay every stop. The drain should accept what is waiting, and then wait, with a bound, until no connection has unread bytes. That was not tried.
- **Test:** `TestDrainAnswersARequestThatItHadNotYetRead` in `e2e` is expected to fail.
