# The guards against repeats do not see events from before an undelete

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of late requests.
- **Showed:** A rebase landed twice, and an undated deletion of a ref that had come back to its value got 200.
- **Cause:** `history.Find` began at the undelete.
- **Fix:** A search with no position, or from the oldest, covers the past too.
- **Test:** `TestDepartureFromBeforeAnUndeleteIsFound` in `maintain`, and `TestUndeleteKeepsTheEventsThatGuardsRead`.
