# Each copy of an unlabelled push that moves no ref makes an event

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** The journal admitted it.
- **Showed:** A push whose old and new values were the same was sent twice, and the feed had two events. No ref takes a wrong value.
- **Cause:** A push with no label has no receipt, and no ref has changed that would stop its copy. [A labelled one applies once.](push-that-moves-no-ref-applies-twice.md)
- **Fix:** From level 10 such a push is accepted with no event, unless it begins the repository or chooses its default branch. Only the first copy can do those. The rule is in the log, so it holds for the API's changes without a key too.
- **Cost:** The push's options are not in the feed. Other pushes do no more work.
- **Test:** `TestUnlabelledPushThatMovesNoRefMakesNoEvent` in `lab/e2e`.
