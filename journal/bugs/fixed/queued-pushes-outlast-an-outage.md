# Large pushes, and reads of the limits, ended one by one in an outage

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the log and its forks.
- **Showed:** Twelve pushes of 17,000 refs waited for their turns when the store went silent. They ended 2 s apart, the last after 31 s, and most with an unknown outcome. `GET limits` took up to 27 s.
- **Cause:** Neither wait ended when storage was found to be down. Each request then got its turn, and its own 2 s of grace.
- **Fix:** Both end then. A push that was waiting has not been submitted, so it is plainly refused.
- **Test:** `TestLargePushesThatWaitInTurnEndTogetherInAnOutage` in `maintain`, and `TestReadsOfTheLimitsEndTogetherInAnOutage` in `limit`.
