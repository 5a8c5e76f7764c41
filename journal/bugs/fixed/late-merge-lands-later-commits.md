# A late merge landed what its source had gained since

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of checks and landing.
- **Showed:** A copy of a squash that named a position landed commits which were pushed to its source afterwards.
- **Cause:** The source's name was resolved when the copy arrived.
- **Fix:** The source is resolved at the position too, and the request is refused if that differs. One that may race lands the source as it was.
- **Cost:** A source in a fork has another log's positions, and is [only partly covered](late-merge-from-a-fork.md).
- **Test:** `TestNoLateRequestUndoesANewerChange`, `TestPositionBindsWhateverHeadersComeWithIt`.
