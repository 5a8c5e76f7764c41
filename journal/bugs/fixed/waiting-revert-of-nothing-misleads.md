# A waiting revert of a reverted change said that it had "already landed"

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** `kedge revert --follow` printed "this has already landed on main. If it has been reverted, land a new commit".
- **Cause:** It shared its words with `kedge landing add`.
- **Fix:** It says what a direct revert does: that the branch no longer has those changes.
- **Test:** `TestWaitingRevertOfNothingDoesNotSayThatTheChangeHasLanded` in `lab/e2e`.
