# A push by libgit2 or Dulwich failed behind a proxy that rewrites its URL

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** [An independent check of late requests and of a push's listing](../../reviews/checked-late-requests.md).
- **Showed:** Behind a proxy that sets `X-Forwarded-Proto`, and adds a prefix or drops the port from `Host`, the push failed at its listing. It had worked before [listings were redirected](../fixed/reposted-push.md).
- **Cause:** These clients follow no URL that is relative to the path, and the server built a whole one from what it saw.
- **Fix:** Behind a proxy, libgit2 is sent a path with no host, so it keeps its port. All such clients are sent the prefix that `X-Forwarded-Prefix` names.
  **What is left** is a prefix that the proxy does not name, and a dropped port for any of them but libgit2. Such a request is the same as one through a plain proxy on port 443, and Dulwich 0.21 takes
  the redirect for its new base as it is. To redirect none of them would let their pushes apply twice behind every proxy, which is worse. Nothing is lost, and a URL that ends in `/~` works.
- **Test:** `TestOtherClientsPushThroughAProxyThatRewrites` in `lab/e2e`, whose last two cases are expected to fail.
