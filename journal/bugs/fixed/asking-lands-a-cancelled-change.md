# Asking about a cancelled change landed it

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** An administrator cancelled a change that had passed. Its agent pushed it again to learn the outcome, as the manual said, and it landed.
- **Cause:** A repeat was guessed from what was there now. With no wait and no landing, the push began a new wait.
- **Fix:** The log records how each such wait has ended. A repeat reports that, and only `-o wait-again=POSITION` begins another. See [One end for each wait, and one judge](../../decisions/one-judge-of-landings.md).
- **Cost:** One row for each landing that has no source branch, kept as long as checks are. It binds from level 10.
- **Test:** `TestAQuestionTellsHowAWaitHasEndedAndBeginsNothing` in `api`.
