# A squash that changed nothing was "not yet landed" for ever

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** Two agents made the same fix. The feed said that the second had landed, and each `git push -o wait` began a new wait.
- **Cause:** A landing that changes no file leaves no commit by which a repeat could be known.
- **Fix:** A repeat reads [the recorded end](asking-lands-a-cancelled-change.md).
- **Cost:** None beyond that.
- **Test:** `TestAQuestionTellsOfALandingThatChangedNothing` in `api`.
