# A change that landed beneath another was given a stranger's commit as its result

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the fix that caused it](carried-change-is-called-dropped.md), with `carried-wait-names-anothers-commit.sh`.
- **Showed:** Three changes landed in one step. The lowest was told that nothing was changed, and its `new` was the last landing of the step. A revert of that took out the wrong work.
- **Cause:** The wait was ended with the branch's value after the whole entry. The feed calls a wait unchanged unless it is one of the event's landings.
- **Fix:** The entry names the result of the landing that brought the commit, and the event says that it was included.
- **Cost:** One id for each such wait.
- **Test:** `TestAWaitThatLandsBeneathAnotherNamesThatOnesResult` and `TestAWaitEndsAsLandedWhenItsCommitLandsBeneathAnother` in `api`.
