# Asking about a change under test replaced it

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** Each repeated `git push -o wait` dropped the landing and began another, until its checks had passed. Whoever followed the first was told "dropped" of a change that then landed.
- **Cause:** A push counted as a repeat only in a queue, after its checks, and with the very same token.
- **Fix:** A holder's push of the same commit with the same options is a question, whatever the checks say.
- **Cost:** A push with a newer token no longer renews the wait. `-o wait-again` does.
- **Test:** `TestAQuestionTellsHowAWaitHasEndedAndBeginsNothing` in `api`.
