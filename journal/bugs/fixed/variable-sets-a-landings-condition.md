# `KEDGE_OLD` silently set `kedge landing add --old`

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** A variable of that name, set for another purpose, made each landing conditional on it.
- **Cause:** Every flag has a variable, unless it says otherwise.
- **Fix:** This one has none. The manual promises variables only for `kedge serve`.
- **Test:** `TestNoVariableGivesALandingItsCondition` in `cmd/kedge` failed without the fix.
