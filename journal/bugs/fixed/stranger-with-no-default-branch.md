# `--push --only` sent a history to a stranger whose HEAD was unborn

2027-01-09. **Fixed.** Class: security.

- **Found by:** A second independent check of the fixes to the mirror.
- **Showed:** It exited with 0.
- **Cause:** With no default branch and no covered ref, nothing was compared.
- **Fix:** Any of the target's refs are compared then.
- **Test:** `TestPushOfSomeRefsHoldsBackAtAStrangerWithNoDefaultBranch` in `internal/admin`.
