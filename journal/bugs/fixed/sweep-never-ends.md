# One repository could stop the sweep of all, and a requested `gc` could lose its turn

2027-01-05. **Fixed.** Class: crash or hang.

- **Found by:** The independent check at the start of the round.
- **Showed:** A push of 5 MB made its collection compute for hours, and no later repository was purged. One `gc` among a dozen had not
  returned after 90 s.
- **Cause:** The sweep took one repository at a time, with no limit. Heavy work had no queue.
- **Fix:** The sweep goes on after 10 s, and leaves up to 64 visits running. Heavy work for which nobody asked has a budget in proportion to
  the repository. Its lanes are queues.
- **Test:** `TestSweepAllMovesOnFromACollectionThatDoesNotEnd` and `TestRequestedCollectionsAllGetTheirTurn` in `internal/repo/maintain`.
- **Cost:** A repository that needs more than its budget is logged, and collected only by `kedge repo gc`.
