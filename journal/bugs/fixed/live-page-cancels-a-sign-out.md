# A live page could reload in the middle of a sign-out

2027-01-09. **Fixed.** Class: test.

- **Found by:** A run of CI, at a load of over 250 on 32 cores.
- **Showed:** `TestBrowserWalksThroughARepository` got `ERR_ABORTED`.
- **Cause:** The cookie goes before the next page comes. If the old page polled in between, it got 401 and reloaded itself. The user was signed out either way.
- **Fix:** It does not reload once the sign-out has been sent.
- **Test:** That one. With the sign-in page delayed by 4 s, it failed before and passes now.
