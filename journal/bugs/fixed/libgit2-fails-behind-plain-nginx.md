# Pushes by libgit2 and go-git failed behind nginx with a prefix and no header

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that caused it](user-agent-loses-position.md).
- **Showed:** Each got 404.
- **Cause:** They were redirected to a path without the prefix.
- **Fix:** They are not redirected if the request shows a proxy, as HTTP/1.0 does, that does not tell the scheme. Their pushes are then [doubted](../open/client-without-a-position-is-doubted.md). A proxy that cannot be seen [must still name its prefix](redirect-behind-proxy.md).
- **Test:** `TestOtherClientsPushThroughAProxyThatTellsNoScheme` in `lab/e2e`.
