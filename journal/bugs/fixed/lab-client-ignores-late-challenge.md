# The lab's client did not answer a challenge to a POST

2027-01-05. **Fixed.** Class: test.

- **Found by:** The project's fault check, `kedge-lab torture`.
- **Showed:** `kedge-lab torture drill given-up --seed 11114` broke `available`. A listing on a healthy server got `ls-refs: HTTP 401`, 356 ms after its repository was made private through another.
- **Cause:** The first request of a fetch shows only capabilities, so a server may answer it from what it knew a second ago. The POST is confirmed, and was rightly challenged.
  Git then posts again with its token. The lab's client did that only for its first request.
- **Fix:** It answers a command's first challenge wherever that comes, unless the body is a stream. A second challenge is still a failure. The checker's rules are the same.
- **Test:** `TestAnswersALateChallengeAsGitDoes` in `lab/client` compares its requests with Git's, for a right token and a wrong one. The drill passes with that seed.
