# With `credential.useHttpPath`, a redirected push finds no token

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the journal and the manual, which admitted it.
- **Showed:** The helper is asked for the URL that ends in the seal.
- **Cause:** [The redirect that carries a push's position](../../decisions/push-position.md).
- **Left:** Git asks its helper by the very URL to which it posts, and repeats nothing else of a redirect. So the position must be in a part that the helper is not told.
  - Only slashes and escapes at the path's ends are such parts. [They were tried](../fixed/helper-push-has-no-position.md), and HTTP proxies broke them. Where there is no such proxy, `--own-connections` already spares the redirect.
  - A position as the URL's login hides the token too, and as its password keeps Git from asking.
  - The server cannot tell such a Git from another, and to redirect none lets late pushes apply.
- **Test:** `TestHelperThatGoesByPathGivesItsTokenToAPush` is expected to fail.
