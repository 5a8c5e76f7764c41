# A stale entry in `.netrc` hides a credential helper's token from a push that is redirected

2027-01-08. **Open.** Class: broken promise.

- **Found by:** An independent tester of [the redirect before the token](../fixed/helper-push-has-no-position.md), whose entry has what was tried.
- **Showed:** In following a relative redirect, curl puts the entry in the URL, and Git takes it for its user's choice. Git says "Authentication failed", and Git 2.39 also erases the helper's token for that login. It does not show with Git 2.56, which after a refusal takes any login's token from its helper, with or without a redirect.
- **Left:** A redirect that names the host fails behind more proxies. With `--own-connections` there is no redirect, and so no fault.
- **Test:** `TestStaleTokenGivesWayToAGoodOne` in `lab/e2e` ends in an expected failure.
