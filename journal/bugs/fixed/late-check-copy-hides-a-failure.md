# A late success outranked another reporter's failure

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of checks and landing.
- **Showed:** A copy of one reporter's success, which named an old position, became the latest report. A failed commit reached a protected branch.
- **Cause:** Lateness was judged against the same actor's row alone, and a copy was stored anew.
- **Fix:** A report is refused if any later one that it could outrank differs. A copy of a later one is accepted and changes nothing. A reporter that the protections leave out cannot hold up one that they name.
- **Cost:** Of two reporters who race with different states under one name, one gets 409.
- **Test:** `TestNoLateRequestUndoesANewerChange`, `TestLateReportOutranksNoNewerOne`, `TestCopyOfAReportChangesNothing`.
