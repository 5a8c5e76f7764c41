# `kedge mirror --push` does not set another host's default branch

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** After the default branch changed here, a pass over HTTP said what to set, and exited with status 0. The other host's clones still got the old one, so the two were not equal.
- **Cause:** Git's protocol cannot push a symbolic ref. Only in a bare repository on the same machine can the mirror set it.
- **Left:** Each host has its own API for that, with its own credentials. Nothing was built.
- **Test:** `TestPushMirrorSetsTheDefaultBranchOverHTTP` in `internal/admin` is expected to fail.
