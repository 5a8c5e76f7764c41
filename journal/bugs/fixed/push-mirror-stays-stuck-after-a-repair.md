# `mirror --push` left a ref alone after it had been repaired

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of [the record of what was copied](push-mirror-has-no-record.md), which brought this regression.
- **Showed:** A pass named a stray push on the other host. The ref was repaired there, and moved in Kedge before the next pass. Every pass then said that its value did not come from the source, until `--force`.
- **Cause:** A ref that someone else had changed twice stayed theirs, whatever its value.
- **Fix:** That rule is gone. [A value that Kedge has had since the last pass](../../decisions/push-record.md) is a repair, and an older one is a rollback.
- **Test:** `TestPushGoesOnOnceStrayPushesAreUndone` and `TestPushGoesOnOnceTheSourcesTipIsPushedByHand` in `internal/admin`.
- **Cost:** A follower lists both sides whenever Kedge moves a ref that it is leaving alone.
