# A fetch sent again the files that a commit copied, however large they were

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of fetches.
- **Showed:** 20 MB, where Git's server sent 199 bytes. So it was for a move onto an existing name, and for a third parent's files. Each now takes under 3 kB.
- **Cause:** A commit is compared with its first two parents, path by path.
- **Fix:** Both kinds of plan look for their blobs in the trees of the client's commits next to the span, and [beyond a cut](shallow-fetch-sends-copies-again.md), as Git does. A blob that a later pack brought cannot be there, and is not looked for.
  Git reads all of those trees for every fetch. Here they are read only up to twice as many bytes as can be saved, and at first only if that was 64 KiB.
- **Test:** `TestFetchSendsNoCopiedFileAgain` in `lab/e2e`; `TestAFarFetchSendsNoCopiedFileAgain` in `upload`.
- **Cost:** One more lookup for each object of a small fetch, and that reading. A copy that is cheaper to send than to find [is still sent](../open/cheap-copies-sent-again.md): one of under half the size of the client's trees.
