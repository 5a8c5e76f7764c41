# A mirror missed another user in Git's cookie file

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the clients and connectors, on 9bc05f7a.
- **Showed:** With a narrower user's cookie, `--finish` deleted what that user could not see, and exited with 0.
- **Cause:** The digest of the credentials had the paths of the cookie file and of the certificate, and not their content.
- **Fix:** It has the host's cookies, and the names in a PEM certificate. With `http.saveCookies` the file also has a balancer's, which change all the time, so there cookies [still do not count](mirror-deletes-what-its-host-hides.md). Nor does a certificate in another format.
- **Test:** `TestMirrorKeepsARefThatItsHostHasBegunToHide` in `internal/admin`. [A later rule](../../decisions/mirror-destroys-nothing.md) replaced this fix and its test.
