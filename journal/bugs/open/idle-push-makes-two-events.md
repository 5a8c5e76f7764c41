# Each copy of an unlabelled push that moves no ref makes an event

2027-01-10. **Open.** Class: wrong answer.

- **Found by:** The journal admitted it.
- **Showed:** A push whose old and new values were the same was sent twice, and the feed had two events. No ref takes a wrong value.
- **Cause:** A push with no label has no receipt, and no ref has changed that would stop its copy. [A labelled one applies once.](../fixed/push-that-moves-no-ref-applies-twice.md)
- **Left:** Not reached. Such a push could make no event at all.
- **Test:** `TestUnlabelledPushThatMovesNoRefMakesOneEvent` in `lab/e2e` is expected to fail.
