# Refs could not be listed at a position after 250,000 had changed

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** By reading: `refs?at=` was refused as too large after 17 minutes of the monorepo's pushes.
- **Cause:** A listing kept every ref that had changed since, even those that were made since.
- **Fix:** It goes back through the events and forgets a ref at its creation. Beyond 16 MiB it keeps only the first names, which
  is all that a page needs, and reads the events again if those were too few.
- **Test:** `TestEveryPositionIsListedHoweverManyRefsHaveChanged` in `internal/repo/browse`, and
  `TestUndoKeepsNoRefThatCameAndWent` in `internal/log/history`, for a bundle, which needs all the refs at once.
- **Cost:** Each page still reads all the events since the position.
