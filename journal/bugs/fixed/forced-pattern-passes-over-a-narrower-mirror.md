# `'*' --force` copied nothing, and exited with 0

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** A third independent check of the fixes to the mirror.
- **Showed:** It did so after a `'*'` with `--except`. This was a regression.
- **Cause:** A pattern's `--force` does not count for refs that are open to pushes, and without it a pattern passes over a repository that has another mirror.
- **Fix:** It fails, and says to name the repository. It still does not widen the mirror.
- **Test:** `TestForcedPatternFailsWhereItCannotWidenAMirror` in `internal/admin`.
