# `mirror --push` left a ref alone after it had been repaired

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the record of what was copied](push-mirror-has-no-record.md), which brought this regression.
- **Showed:** A pass named a stray push on the other host. The ref was repaired there, by hand or by a `--force` in another work folder, and moved in Kedge before the next pass. Every pass then said that its value did not come from the source. [A first fix](../../decisions/push-record.md) still did, if Kedge had gone back to the value last copied.
- **Cause:** A ref that someone else had changed twice stayed theirs, whatever its value.
- **Fix:** It is copied again if it is back at the value last copied, or has one that Kedge has had since the stray one was last seen. The record has Kedge's position from just before that listing. An older value is a rollback, and stays.
- **Test:** `TestPushGoesOnOnceStrayPushesAreUndone`, `TestPushGoesOnOnceTheSourcesTipIsPushedByHand` and `TestPushGoesOnAfterAForcedPassInAnotherWorkFolder` in `internal/admin`.
- **Cost:** A follower lists both sides whenever Kedge moves a ref that it is leaving alone. Each listing takes one more request.
