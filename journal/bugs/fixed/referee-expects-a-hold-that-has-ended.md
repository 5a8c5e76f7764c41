# The simulation expected a push to be told of a hold that had already ended

2027-01-10. **Fixed.** Class: test.

- **Found by:** CI, with seed 1048951 on 62865675.
- **Showed:** The store dropped a push's record. It was written again, and the repository was held. The push ended as unknown, because "the log has moved too far to tell". The referee wanted an acknowledgement, or the hold as the cause.
- **Cause:** The simulated operator resumes within a second, and here did within 30 ms. The receiver was pausing after its failed read of the record, so the next index that it read was the resumed one. That has no earlier verdicts, and "unknown" is the true answer.
- **Fix:** The referee takes that one answer too, if the hold had been ended when it came. It still requires the hold, and the record's return.
- **Test:** `TestSchedulesWithAlikeFiles`.
