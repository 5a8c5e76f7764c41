# A late success with no position replaces a newer pending

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** A reading of [an earlier fix](late-success-overrides-a-failure.md), whose entry admitted it.
- **Showed:** A check passes on a commit, and a second run reports `pending`. A delayed copy of the first `success` then counts as the latest, and the commit can land before that run ends. The three clients name a position, so they are safe.
- **Cause:** A report with no `since` is taken as decided on its arrival, unless it follows a failure.
- **Fix:** The server cannot tell that copy from the end of the second run, so it refuses both with 428 unless they name a position. That is a success whose check is pending, and has passed on that commit before, by its own actor or a rival. From level 10 a pending's row says that it follows a success.
- **Not chosen:** Telling the runs apart by their `url`, which is optional, and may be the same for both. Nor is a position asked of a commit's first result, which is how every CI reports. A first success that never arrived is an unanswered request, and can apply late as any other can.
- **Cost:** CI that calls the API itself must name a position when it runs a commit again. No request reads more.
- **Test:** `TestASuccessAfterAnotherResultNamesAPosition` in `api`.
