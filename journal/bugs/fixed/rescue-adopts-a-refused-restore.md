# A rescue takes the refs of a restore that was refused

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** After a lost manifest, the export had a branch that only a refused restore had named.
- **Cause:** The rescue stacked every ref table in the bucket, and a table is stored before the entry that names it.
- **Fix:** A restore's tables are passed over: their refs have no version, which only the log gives. The retained events overrule any other table. See [the decision](../../decisions/repairs-need-proof.md).
- **Test:** `TestRescueTakesNoRefFromATableThatTheLogNeverAccepted` in `maintain`.
