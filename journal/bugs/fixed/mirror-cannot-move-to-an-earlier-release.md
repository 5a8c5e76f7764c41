# The changelog did not say that a mirror needs this release at its target

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** The new `kedge mirror` could not give servers of 81d06a91 the settings of a repository with a merge queue, nor finish it. It failed with "unknown query parameter".
- **Cause:** A queue that a mirror copies now begins at `--finish`, which those servers cannot do. They would [let the mirror pass the queue](mirror-passes-the-queue.md).
- **Fix:** The changelog has the step. The documented order, servers before commands, never meets this, and we keep no code for another.
- **Test:** None.
