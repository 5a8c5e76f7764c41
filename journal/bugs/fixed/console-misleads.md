# Several pages of the console mislead

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** Landings says "its turn" of a change that is in a candidate, and links to `main`'s checks whatever the target. Compare says "may land" of a change whose candidate has failed.
  A file's diff is cut at 2,000 lines, with no way to the rest. The log's filter finds nothing for a tag's short name, or for an actor as it is shown, and does not say so.
- **Cause:** The pages know nothing of candidates. The filter takes a short name for a branch's.
  The API's `may_land` was true of the failed change too.
- **Fix:** Landings and Compare show a landing from the record that the API lists, with its candidate, and any failed one that it is in. Their links carry the target.
  The one judgement behind Compare and `may_land` now asks the queue. If the change no longer waits, it looks in the events for a drop that a candidate's failure caused. Compare says "may join the merge queue" where there is one.
  A long diff links to its later lines, 2,000 to a page. A short name in the filter is a branch's or a tag's, `bob (agent)` selects that agent, and a filter that finds nothing says so.
- **Cost:** A comparison of a change that has passed alone, and does not wait, with a queued branch reads up to 200 events under each of three names. None is older than the change's push and its reports.
- **Not kept:** A record of each drop in the state. It would change a stored format for a hint. So a drop is not found once its event has expired, nor if the change waited as a branch,
  is compared by its id, and the target has had 200 events since. Compare then says that it may join the queue, which is true.
- **Test:** `TestLandingsPageSaysWhatTheCommandDoes`, `TestCompareKnowsWhatTheQueueHasFound`, `TestEveryLineOfALongDiffCanBeReached`, `TestLogsFilterFindsEveryNameAsItIsShown` and `TestBrowserTakesBackThatAFilterFindsNothing` in `console`.
