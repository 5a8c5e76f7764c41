# A redirected LFS transfer gave the caller's token to another host

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent reading of Git LFS's source.
- **Showed:** A front redirected an upload to a host for signing in. That host got a token which read another repository.
- **Cause:** A link had the whole token in `Kedge-Authorization`. Between hosts, Git LFS drops only `Authorization`.
- **Fix:** From level 10 the header has the token encrypted, with the link's method and path, and opens only for those. Expiry and revocation bind it as they do the token.
- **Not chosen:** `Authorization` again: with `http.extraHeader` a request then has two, which nginx refuses. A narrowed token: it would open the whole repository, and narrowing has a limit of depth.
- **Cost:** The header is a third longer. At level 9 links stay as they were, since they may lead to a server of that release.
- **Test:** `TestHeaderOfALinkIsGoodOnlyForThatLink`.
