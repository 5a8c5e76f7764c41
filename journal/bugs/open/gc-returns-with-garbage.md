# `gc` can return while expired objects are still served

2027-01-05. **Partly fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** A branch was deleted, the window passed, and `gc` returned. The branch's objects could still be fetched by id, since a webhook was behind. So it is while a slow clone runs,
  if pushes keep saving the garbage, or if deltas on it are too costly for a server. The command then exits with status 3, or 1 for the last, and the API's result has `held_back` or is an error. The promise had been reworded to allow that.
- **Cause:** One position bounds both the events and the objects that are retained, and a hook's cursor or a running answer holds it back.
- **Fix:** None is possible for a clone that is under way. It must get its objects, and `gc` must end, so the administrator [chooses](../fixed/reader-delays-purge.md).
  **Tried for a webhook, and not kept:** the window no longer waited for a living repository's hooks. The entry that ends it noted in each hook from where its events were kept, in the field that a parting hook has, and checkpoints kept them.
  The test that is expected to fail passed: the garbage went, and the hook's four events stayed. Then a server of the present build wrote one checkpoint of that bucket, and all four were gone, undelivered.
  The hook still said that they were kept, so the new build would not even have said `missed`. The week's limit was lost too, and `TestOnlyAnExpiredEventIsMissed` failed: the entry that gives events up is the same as the one that would keep them.
  No other way is safe beside such a server, or after a return to it. It drops every event up to that one position, and takes the objects of every later one for stored. So to move the position loses events, and to drop objects
  without moving it leaves retained positions that cannot be read or restored. It would not post a copy of the events from elsewhere, and it refuses a log with a new field. A fix takes a new format, to which all servers move at once.
- **Test:** `TestNothingExpiredIsServedOnceCollectionReturns` in `maintain`. `TestNothingExpiredIsLeftWhenCollectionReturnsBesideAClone` is expected to fail.
- **Fixed for webhooks** on 2027-01-08, with format 5. The entry that ends a window says how many of its last positions keep their events, and a purge leaves hooks that are behind to finish, as a new use of the name does.
  Objects go on time. Events go a week later, and the next post says `missed`. `TestReceiverThatWasDownThroughCollectionsGetsItsEventsOrIsTold` in `webhook` shows both. A clone that is under way still holds garbage back.
