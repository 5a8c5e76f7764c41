# `kedge clone --sparse` left out a folder that Git checks out in another case

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent reading of Git's source.
- **Showed:** With `core.ignorecase`, as on macOS, `--sparse Docs` exited with 0 and left `docs` out.
- **Cause:** The checkout compared bytes.
- **Fix:** With that setting it folds ASCII, as Git does. The server still compares bytes, so such a folder's files come in the second request.
- **Test:** `TestSparseFoldersAreNamedAsInGit`.
