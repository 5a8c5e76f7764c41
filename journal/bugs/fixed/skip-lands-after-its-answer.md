# A skip could land after its answer, and leave the next change without a verdict

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** The project's own tests. The test was then changed to try again, which an independent reading of the tests noticed.
- **Showed:** After 256 racing calls of `skip` had all been answered, a commit got 504, in 1 run of 60.
- **Cause:** A skip makes the log forget the verdicts of all entries on their way. So each racer was answered once any skip had landed, and its own could land later.
- **Fix:** A skip whose verdict is forgotten waits for its own submission to end, unless the log has no room left for it.
- **Test:** `TestRacingSkipsLeavePositionsExact`, which again tries only once.
