# An import can stay below the positions of the log that it came from

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check](../../reviews/checked-forks-and-catalogs.md).
- **Showed:**
  - An imported repository was moved to a second bucket and back. Its new events were below the second bucket's, so a webhook's receiver would ignore them.
  - Four skips that raced left a log at four times the clock's bound. Its export was imported just above the exported position, and a deletion with the old log's `since` was accepted.
  - A writer skipped an empty repository to the limit. No export of that could be imported.
- **Cause:** A log skipped only once, and no log was thought to be ahead of the clock's bound.
- **Fix:** A log skips again for an export that is ahead of it, and remembers its last 16 gaps. If the export is ahead of the bound, the two are added. An import asks for no more than the limit.
- **Left:** A log that has reached the limit, 2⁴⁸, [shared positions with its imported copy](log-at-the-limit-shares-positions.md).
- **Test:** `TestPositionsRiseWhenARepositoryMovesBackAndForth` and `TestExportOfALogThatIsAheadOfTheClockIsImported` in `admin`.
