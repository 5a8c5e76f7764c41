# A push by libgit2 or Dulwich failed behind a proxy that rewrites its URL

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of late requests and of a push's listing](../../reviews/checked-late-requests.md).
- **Showed:** Behind a proxy that sets `X-Forwarded-Proto`, and adds a prefix or drops the port from `Host`, the push failed at its listing. It had worked before [listings were redirected](reposted-push.md).
- **Cause:** These clients follow no URL that is relative to the path, and the server built a whole one from what it saw.
- **Fix:** Behind a proxy, libgit2 is sent a path with no host, so it keeps its port. All such clients are sent the prefix that `X-Forwarded-Prefix` names.
  A proxy that changes the port or the path without a word cannot be told from a plain one, so its operator gives [`--public-url`](../../decisions/public-url.md).
- **Test:** `TestOtherClientsPushThroughAProxyThatRewrites` in `lab/e2e`.
