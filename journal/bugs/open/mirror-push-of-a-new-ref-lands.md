# `git push --mirror` lands a new ref `refs/for/main`

2027-01-09. **Open.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** If that is its only change, `main` gets the commit.
- **Cause:** [It is a landing, to the byte](../fixed/mirror-push-lands.md).
- **Left:** A setting by which a landing needs an option. Not tried yet.
- **Test:** `TestMirrorPushLandsNothing` is expected to fail.
