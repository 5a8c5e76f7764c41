# Asking landed a change that was cancelled below level 10

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** The level was raised between the cancellation and the question.
- **Cause:** No row has an end from below format 10.
- **Fix:** If a commit has passed its checks, and no row tells of it, the retained events are searched. That works at level 9 too.
- **Cost:** One search of the events for the first push of a commit that has already passed. A change that had not passed waits anew.
- **Test:** `TestAQuestionTellsOfAnEndFromBelowFormat10` in `api`.
