# A live log in the console went on after sign-out

2027-01-08. **Fixed.** Class: security.

- **Found by:** An independent check.
- **Showed:** After a sign-out in one tab, another went on showing a repository's pushes.
- **Cause:** Its stream had the token from when it began, and signing out only removes the cookie.
- **Fix:** [The page polls](../../decisions/console-tells.md#the-live-log), so each request has the present cookie. Refused, it becomes the sign-in form.
- **Test:** `TestBrowserBehindTLSAndAProxy`.
