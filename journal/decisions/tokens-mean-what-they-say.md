# A removed key, a revocation and `nbf` bind at once

Topic: around Git.

2027-01-09. This stands.

**The problem.** An independent check found four ways in which a token worked when its issuer had said that it should not.

1. A key with `"key_ops": ["encrypt"]` or `"alg": "RSA-OAEP"` verified an administrator's token.
2. A key set that was empty, or had one P-384 key, was an error, and so the removed keys stayed in use for ever.
3. A clone went on after its token was revoked.
4. A server whose clock was fast took a token before its `nbf`.

**The choice.**

- **A set that parses replaces the old one,** with the keys whose `use`, `key_ops` and `alg` allow verifying. The wrong guess had been that refusing a whole set is the careful thing to do. It is at the start, and only for a file, which the operator can mend: what an issuer publishes must not keep a server from restarting. Through failed reads the keys stay for an hour. To drop them at once would make the issuer's outage ours, and to keep them would let whoever blocks the URL keep a stolen key.
- **An answer checks its token every 256 KiB,** in one wrapper around all routes. Checking each write, or by time, would also cut the message by which a stream says why it ends. Listings that go by `sendfile` pass the wrapper by, so they ask for themselves; the test of all routes found that. While the revocations cannot be read an answer waits, since a cut would cost a whole clone. Expiry cuts nothing.
- **`nbf` goes by the earlier of the server's clock and the store's,** and `exp` by the later. The store's is known only from dates in whole seconds, so it gets 2 s of grace. Without that, a token that begins now would be refused for a second.
