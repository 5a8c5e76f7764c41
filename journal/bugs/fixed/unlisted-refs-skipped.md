# `git push --prune`, `--mirror` and `:` said that all was done, and skipped refs

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** The independent check at the start of the round.
- **Showed:** Beyond 10,000 branches, at a plain URL, they printed "Everything up-to-date" and did nothing.
- **Cause:** Every such repository trimmed its push listing, and Git acts only on what it is shown.
- **Fix:** A listing is trimmed only where the URL, the token or the owner has chosen the active view. The benchmark creates 500 refs to a push again.
- **Test:** `TestPushToAPlainURLSkipsNoRef` in `lab/e2e`.
- **Cost:** A change of default. At a plain URL each push is sent every ref: for 2 million, 150 MB before compression. [git.md](../../../docs/git.md) says how to choose less.
