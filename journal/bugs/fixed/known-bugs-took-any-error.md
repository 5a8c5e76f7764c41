# Two expected failures took any error for their bug

2027-01-09. **Fixed.** Class: test.

- **Found by:** An independent reading of the tests.
- **Showed:** By reading: a push that failed for any reason counted as the known bug.
- **Cause:** They gave `knownbug.Shows` the error of a whole step.
- **Fix:** `knownbug.ShowsAs` accepts only an error with the bug's words, and `knownbug.ShowsIf` a symptom that the test has looked for. The form that took any error is gone.
- **Test:** `TestStaleTokenGivesWayToAGoodOne`, `TestOtherClientsPushThroughAProxyThatRewrites`.
