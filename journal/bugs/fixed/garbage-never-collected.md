# Very small and very busy repositories kept their garbage for ever

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The independent check at the start of the round.
- **Showed:** By reading, and then in tests: what was forced away stayed in a repository of a few pushes, and in one whose log never fell
  below 1,000 entries a second.
- **Cause:** The sweep took any log of a few records for clean. A hurry put off every routine collection. A requested one was never
  affected.
- **Fix:** The sweep reads those records, and collects unless each entry only added. A hurry puts a collection off for one more retention
  window at most, or an hour.
- **Test:** `TestSweepAllCollectsASmallRepositoryOnlyIfItHasGarbage`, `TestFastLogIsCollectedOnTime` and
  `TestCollectionHoldsUpNoMergeOfLaterPacks` in `internal/repo/maintain`.
- **Cost:** Each sweep reads the records of repositories that have 2 to 63 entries and no checkpoint. Merges wait for an overdue collection
  even in a hurry.
