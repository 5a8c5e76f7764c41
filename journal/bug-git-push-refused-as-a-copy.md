# Git says "rejected" of a push that a proxy's other copy has made

2027-01-05. **Open.** Class: wrong answer.

- **Showed:** A proxy sent a push twice, and passed on the second answer. Git said `[remote rejected]`, and the branch had its new value. The push applied once, and nothing was lost.
- **Cause:** A push has no key, so a refusal speaks only of the copy that got it. Git has no code for an unknown outcome, as [the Go client](bug-limit-refuses-a-copy.md) has.
- **Fix:** None was tried. Two clients that list at one position and push the same change send the same bytes, and one of them must be refused. So the server cannot tell a copy from a rival.
  A random id in [the redirect's URL](bug-reposted-push.md) would tell them apart. It would have to be logged with every push, and with every refusal, which is a new format of the log. An idempotency key cannot stand in: a repository has room for about 300 a second from one token.
  [The guide](../docs/operations.md) tells proxies never to repeat a request.
- **Test:** `TestGitIsNotToldThatAPushWhichWasMadeIsRefused` in `lab/e2e`, expected to fail.
