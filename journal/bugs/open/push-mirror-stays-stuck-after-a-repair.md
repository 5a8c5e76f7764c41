# `mirror --push` can leave a ref alone after it has been repaired

2027-01-09. **Partly fixed.** Class: wrong answer.

- **Found by:** An independent check of [the record of what was copied](push-mirror-has-no-record.md), which brought this regression.
- **Showed:** A pass named a stray push on the other host. The ref was repaired there, and moved in Kedge before the next pass. Every pass then said that its value did not come from the source, until `--force`.
- **Cause:** A ref that someone else has changed twice stays theirs, and the record forgot its last copied value.
- **Fix:** The record keeps that value. A ref that is back at it is copied again, as if no pass had seen the stray push.
- **Left:** A repair that pushes a later value of Kedge's by hand. That looks like [a rollback to a value that was never copied](../fixed/push-follower-takes-a-rollback-for-lag.md), which must stay.
- **Test:** `TestPushGoesOnOnceStrayPushesAreUndone` in `internal/admin`. `TestPushGoesOnOnceTheSourcesTipIsPushedByHand` is expected to fail.
