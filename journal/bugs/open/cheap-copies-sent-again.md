# A fetch sends a copied file again if that is cheaper than to find it

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of fetches.
- **Showed:** A commit copied a file of 32 KiB, and a client that had the file was sent it again. Git's server does not send it. It costs only bytes.
- **Cause:** [The search for copies](../fixed/copied-files-sent-again.md) runs only if it can save 64 KiB, and reads only twice as many bytes of the client's trees as it can save.
- **Left:** Without those bounds, a small fetch from a monorepo could read megabytes of trees. That was not built.
- **Test:** `TestFetchSendsNoSmallCopyAgain` in `lab/e2e` is expected to fail.
