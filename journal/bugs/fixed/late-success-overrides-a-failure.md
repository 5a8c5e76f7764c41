# A late success replaced a later failure

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `late-success-overrides-a-failure.sh`.
- **Showed:** A plain POST of `success` was held in a proxy, and CI then reported `failure`. The first arrived, counted as the latest, and the commit landed on a protected branch.
- **Cause:** A report with no `since` was taken as decided on its arrival.
- **Fix:** A success gets 428 with no position, if the check's last result on that commit was a failure, from its own actor or from one that a protection weighs against it. From level 10 a `pending` does not hide that failure. The three clients already named a position in each report, and a shared case now holds them to it.
- **Not chosen:** Asking a position of every success over a `pending`. That is how each run of CI ends, so every program that follows the manual would have stopped. [A second run needs one too](late-success-ends-a-second-run.md).
- **Cost:** One more read of the commit's rows for a success or a `pending`. CI that calls the API itself must name a position after a failure.
- **Test:** `TestASuccessAfterAnotherResultNamesAPosition` and `TestEveryRouteThatDestroysOrPublishesNamesWhatItHasSeen` in `api`; `races: each attempt of a report names the first position` in `clients/cases.json`.
