# A late success with no position replaces a newer pending

2027-01-10. **Open.** Class: wrong answer.

- **Found by:** A reading of [an earlier fix](../fixed/late-success-overrides-a-failure.md), whose entry admitted it.
- **Showed:** A check passes on a commit, and a second run reports `pending`. A delayed copy of the first `success` then counts as the latest, and the commit can land before that run ends. The three clients name a position, so they are safe.
- **Cause:** A report with no `since` is taken as decided on its arrival, unless it follows a failure.
- **Left:** The server cannot tell that copy from the end of the second run. To ask a position of both would stop every CI that calls the API itself and runs a commit twice.
- **Test:** `TestLateSuccessDoesNotEndASecondRun` in `api` is expected to fail.
