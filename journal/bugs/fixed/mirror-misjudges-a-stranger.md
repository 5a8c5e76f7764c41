# A mirror of some refs sent a history to a stranger, and took its own source for one

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the fixes to the mirror.
- **Showed:** `--push --only 'agent/*'` to an unrelated repository exited with 0. A source that became private and got a new root left its copy public.
- **Cause:** Only the refs that the patterns cover were compared. And "no commit in common" outweighed an equal id.
- **Fix:** The default branches are compared too. With an equal id the pass is held back as for any accident, so access is still taken away.
- **Test:** `TestMirrorOfSomeRefsHoldsBackAtAStranger` and `TestSourceWithANewRootStillTakesAccessAway` in `internal/admin`.
