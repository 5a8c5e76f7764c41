# LFS links lacked a proxy's prefix

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** Behind a proxy that adds a prefix to the path, and names it in `X-Forwarded-Prefix`, a batch gave links outside that prefix.
- **Cause:** Only the redirects of pushes read the header.
- **Fix:** Both take the prefix from `reply.Prefix`.
- **Test:** `TestLinksHaveTheProxysPrefix` in `internal/server/lfs`.
