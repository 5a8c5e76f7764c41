# `kedge clone` missed settings and templates at relative paths

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of `kedge clone`.
- **Showed:** With a relative `GIT_CONFIG_GLOBAL` or `GIT_TEMPLATE_DIR`, it exited 0 with other bytes and no hooks.
- **Cause:** Its steps run in the clone's folder, and Git reads those in the caller's.
- **Fix:** Such a path leaves the clone to Git.
- **Test:** `TestPathsMeanWhatTheyDoToGit`.
