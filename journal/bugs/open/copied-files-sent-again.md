# A fetch sends again the files that a commit copies

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of fetches.
- **Showed:** 20 MB, where Git's server sent 199 bytes. So it is for a move onto an existing name, and for a third parent's files.
- **Cause:** A commit is compared with its first two parents, path by path.
- **Left:** Once a plan's new blobs are large, subtract the trees of the client's commits. Not tried yet.
- **Test:** `TestFetchSendsNoCopiedFileAgain` is expected to fail.
