# A late deletion took work that came after its position

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the core.
- **Showed:** `kedge repo delete` failed at a proxy. The repository took a push and new settings, and the held request then deleted it.
- **Cause:** The position was compared only with the repository's birth.
- **Fix:** Any event since the position refuses it. So that a busy repository can be deleted, a client that gets that refusal, and is thus still waiting, sends the same position again with `Kedge-May-Race`. See [the decision](../../decisions/late-requests-in-format-7.md).
- **Cost:** A deletion with an old position now gets 409. That second request, if it is given up, can still apply for 30 s.
- **Test:** `TestNoLateRequestUndoesANewerChange`, `TestExclusiveDeletionFollowsNothing`, `TestPositionBindsWhateverHeadersComeWithIt`.
