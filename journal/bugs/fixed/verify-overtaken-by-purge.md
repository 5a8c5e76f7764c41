# `verify` took the purge of a deleted repository for a loss of its LFS objects

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** Not recorded.
- **Showed:** A deleted repository's window ended during a `verify`, and it was purged. `verify` said that the bucket had lost its LFS objects. A repair failed on an object that it had listed.
- **Cause:** For a missing file of the log, both ask whether the log still links it. For LFS objects neither did.
- **Fix:** They ask whether the log still keeps that repository, and begin that check again if not. Only then does repair [pass over an object](repair-skips-listed-lfs.md) that goes after the listing.
- **Test:** `TestLFSObjectsThatAreSweptDuringACheckAreNotLost` in `maintain`, at every step.
