# `kedge clone --sparse` ignores `core.ignorecase`

2027-01-10. **Open.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** With that setting, which is macOS's default, Git checks out `docs` for `Docs`. `kedge clone` exits with 0, and leaves the folder out.
- **Cause:** A cone compares bytes, in the command and in the server's filter, and the command lists the setting as harmless.
- **Left:** Not reached.
- **Test:** `TestSparseCloneHeedsIgnoreCase` in `lab/e2e` is expected to fail.
