# `git push --mirror` lands a new ref `refs/for/main`

2027-01-09. **The contract.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** If that is its only change, `main` gets the commit.
- **Cause:** [It is a landing, to the byte](mirror-push-lands.md).
- **Tried:** A decoy in the push's listing, on stock Git 2.39's own server. `--mirror` gives itself away by deleting it. But then no mirror push is ever up to date: each reports a deletion, even in a dry run,
  which is a wrong answer to all of them. And `refs/*:refs/*` deletes nothing, so it would still land.
- **No other fix is possible** while a plain push to `refs/for/main` lands. Git's traces of the two show the same command and capabilities. To require an option would refuse every landing that the manual describes.
- **Verdict:** A push to `refs/for/main` asks for a landing, and its sender was allowed one. The manual says that, unlike in Gerrit, this merges at once. A landing with Gerrit's or Gitea's options for a review is refused.
- **Test:** `TestLandings` in `lab/e2e`, in its cases `mirror` and `review`.
