# `gc` can return while expired objects are still served

2027-01-05. **Open.** Class: broken promise.

- **Showed:** A branch was deleted, the window passed, and `gc` returned. The branch's objects could still be fetched by id, since a webhook was behind. So it is while a slow clone runs,
  if pushes keep saving the garbage, or if deltas on it are too costly for a server. The command then exits with status 3, or 1 for the last, and the API's result has `held_back` or is an error. The promise had been reworded to allow that.
- **Cause:** One position bounds both the events and the objects that are retained, and a hook's cursor or a running answer holds it back.
- **Fix:** None is possible for a clone that is under way. It must get its objects, and `gc` must end, so the administrator [chooses](bug-reader-delays-purge.md). For a webhook none was tried, since it takes a new format.
  Its events need no objects, and a checkpoint could keep them past that position. But a cursor before the position is the only record that a hook has lost events, and is why its receiver is told `missed`.
  In stored logs it means that they are gone. If it could also mean that they are kept, a loss would go untold, or a whole delivery be called one. No present entry can mark the difference.
- **Test:** `TestNothingExpiredIsServedOnceCollectionReturns` in `maintain`, expected to fail.
