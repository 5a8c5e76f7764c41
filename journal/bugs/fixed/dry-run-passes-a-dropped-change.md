# A dry run said that a dropped change would wait

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** The same push was refused.
- **Cause:** A dry run was never taken for a question.
- **Fix:** It is told how the wait has ended, as the push would be.
- **Cost:** None.
- **Test:** `TestAQuestionTellsHowAWaitHasEndedAndBeginsNothing` in `api`.
