# A comparison said that a change may land on a branch that takes only its queue's

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `may-land-ignores-the-queue.sh`.
- **Showed:** `may_land` was true, with no obstacle, and the merge got 403.
- **Cause:** The comparison never asked whether the target has a queue.
- **Fix:** It is false there, and the obstacle says that the change is ready for the queue. The console still says that it may join.
- **Test:** `TestCompareKnowsWhatTheQueueHasFound` in `console`.
