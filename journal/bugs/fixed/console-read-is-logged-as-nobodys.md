# A read in the console was logged as nobody's, or as another's

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** With a cookie and any `Authorization`, a private file was served by the cookie, and its line and trace named the header's holder. With `Kedge-Authorization`, the request was charged to the cookie and judged by the header.
- **Cause:** The access log, flow control and the console each chose among a request's credentials.
- **Fix:** The outermost handler chooses once, and leaves one token in the request.
- **Test:** `TestAccessLogNamesTheTokenThatWasServed`.
