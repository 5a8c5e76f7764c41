# A stale entry in `.netrc` hides a credential helper's token from a push that is redirected

2027-01-10. **Partly fixed.** Class: broken promise.

- **Found by:** An independent tester of [the redirect before the token](../fixed/helper-push-has-no-position.md), whose entry has what was tried.
- **Showed:** Git said "Authentication failed", and before 2.42 also erased the helper's token for that login.
- **Cause:** In following a relative redirect, curl puts the entry in the URL, and Git takes it for its user's choice. We had thought that Git 2.56 was spared, but Git 2.47 is too, with the same recent curl.
- **Fix:** Git keeps a redirect of `.netrc`'s token, which comes in its first request, and forgets one of a helper's. So a token that is refused at a seal is redirected once, to that seal in capitals. The position is the same, and older servers read it.
  - If the server is reached directly or by its public URL, the redirect names the host and the login. Git then asks its helper, and the push works. The first attempt had dropped the login, and had trusted any `Host`.
  - Otherwise a Git before 2.42 gets a 401 that offers only `Bearer`. A helper's stale token is dropped as before. With `.netrc`, Git comes again with no token, and gets a 403 that names the entry. That erases nothing.
- **Left:** The push still fails behind a proxy if the server has no public URL, since a wrong host would keep Git from ever dropping a stale token. It also fails if the helper has only another login's token: the requests are those of a push to `LOGIN@HOST`, which must not be made in another's name.
- **Cost:** A push with a refused token takes one more request. A Git before 2.42 that is built on a recent curl gets that 403 too, where it would have asked its helper.
- **Test:** `TestStaleNetrcGivesWayToTheHelpersToken`, `TestStaleNetrcErasesNoTokenBehindAProxy` and `TestHelpersStaleTokenIsDroppedThoughItIsRedirected` in `lab/e2e`. `TestStaleTokenGivesWayToAGoodOne` ends in an expected failure.
