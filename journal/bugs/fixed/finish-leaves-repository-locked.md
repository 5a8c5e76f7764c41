# `'*' --finish` left a repository locked that had been deleted at the source

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the mirror.
- **Showed:** It exited with 0, and the repository went on refusing pushes.
- **Cause:** Only the source was listed.
- **Fix:** It lists the target too, and finishes or names each mirror of that cluster. It refuses a token that covers less than the pattern.
- **Test:** `TestFinishOfManyFailsUntilEachDeletedRepositoryIsDeletedOrKept` in `internal/admin`. [A later rule](../../decisions/mirror-destroys-nothing.md) replaced this fix and its test.
- **Cost:** One more listing.
