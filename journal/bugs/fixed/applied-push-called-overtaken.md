# A push that was applied was told that it had lost a race

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** The simulation in CI, at 11b09eb6: seed 268435791, one of 1,600 with recoveries. The code that was at fault is older than that day's changes, which only moved the schedule.
- **Showed:** A push made a repository under the name of a deleted fork. It was logged and applied, but its client was told "other changes kept overtaking the push".
- **Cause:** Such a push is answered only once the new repository no longer needs the fork's tables. That step lost its own races, and its error was wrapped in the one for an unknown outcome. The push's loop then found a lost race in it, which means "not applied".
- **Fix:** `replica.Unknown` makes the error for a change that was sent, and never lets it be a lost race too. A fork that replaces a deleted one had the same wrapping, and uses it too.
- **Test:** That seed failed before the fix, and passes with it. `TestUnknownOutcomeIsNeverARefusalToo` has the rule.
