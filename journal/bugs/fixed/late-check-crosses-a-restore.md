# After a restore, a late success replaced a newer failure

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of checks and landing.
- **Showed:** A report that named an old position overwrote its reporter's newer failure, if a restore had come between.
- **Cause:** The entry's position was raised past the restore, and lateness was judged by that.
- **Fix:** The entry carries the client's position in a field of its own.
- **Cost:** A few bytes for each report.
- **Test:** `TestNoLateRequestUndoesANewerChange`, `TestLateReportOutranksNoNewerOne`.
