# A late copy brought back a cancelled landing

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of checks and landing.
- **Showed:** A landing was asked for with a position, and cancelled. A copy of the request got 202, and the change landed.
- **Cause:** The position was compared only with a landing that still waited.
- **Fix:** The receiver looks in the events for any change of the source's landing since the position, and the log covers the rest. See [the decision](../../decisions/late-requests-in-format-7.md).
- **Cost:** In a repository that has had a waiting landing, the events since the position are read, so it must be within the retention window.
- **Test:** `TestNoLateRequestUndoesANewerChange`, `TestWaitIsStaleAfterASetback`.
