# `git push --mirror` lands a new ref `refs/for/main`

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** If that is its only change, `main` gets the commit.
- **Cause:** [It is a landing, to the byte](../fixed/mirror-push-lands.md).
- **Tried:** A decoy in the push's listing, on stock Git 2.39's own server. `--mirror` gives itself away by deleting it. But then no mirror push is ever up to date: each reports a deletion, even in a dry run,
  which is a wrong answer to all of them. And `refs/*:refs/*` deletes nothing, so it would still land.
- **No other fix is possible** while a plain push to `refs/for/main` lands. Git's traces of the two show the same command and capabilities. To require an option would refuse every landing that the manual describes.
- **Test:** `TestMirrorPushLandsNothing` is expected to fail.
