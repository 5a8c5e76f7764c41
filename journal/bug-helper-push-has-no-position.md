# Git with a credential helper posts with no position, so its push can apply twice, or to a later repository

2027-01-06. **Open.** Class: lost data.

- **Found by:** An independent tester of clients and proxies.
- **Showed:** With a helper or a prompt, both cases of [the reposted push](bug-reposted-push.md) came back. A copy that lay a second in a paused server deleted a branch that had been made again.
  And a repository that was deleted and made again during the LFS upload got the branch, without its objects. Such a push has no label either, so [its copy can be called rejected](bug-git-push-refused-as-a-copy.md).
- **Cause:** Git takes a redirect for its new base only from its first request. Without a token that gets 401, and only the second is redirected.
  The push is then [a request with no position](bug-unread-request.md). With the token in the URL, in `.netrc` or in a header, the first request ends at the redirect.
- **Fix:** None has been kept. Git repeats nothing else of a listing, so the request that has no token must be redirected.
  - **Tried, in a proxy:** that kept the position in Git 2.25, 2.39 and 2.55. But with `credential.useHttpPath` Git then asked its helper for the path with the mark, and every push failed.
  - **Tried:** a mark that is spelled as trailing `/` and `%2F` is left out of what Git asks its helper, so that part can be mended.
  - **What stands in the way:** a plain position would tell a stranger that a repository exists, and how busy it is, against `no-hint`. So the mark must be sealed, and a server of the present build refuses a URL that it cannot parse.
    Beside such a server, pushes with a token in the URL would fail too, since their first request has none either. A fix takes two releases: one that reads the new mark, and one that gives it.
- **Test:** `TestPushWithACredentialHelperIsForTheRepositoryThatGitListed` in `lab/e2e`, expected to fail.
