# A restore's pause could fail a landing

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of a restore's consent](../../reviews/checked-restore-consent.md).
- **Showed:** A restore's receiver was frozen, and its client went on [consenting](late-restore.md) through another server. In the fourth pause a push to `refs/for/main` ended with "may or may not have landed".
- **Cause:** That pause lasts 16 s, and a landing's receiver waits 12 s for its answer.
- **Fix:** A stack ends the pause once a landing has waited 8 s for its answer. [Its upload does not count](slow-landing-voids-a-restore.md).
- **Test:** `TestLandingIsAnsweredDuringEveryPauseOfARestore` in `internal/repo/land`.
- **Cost:** Amid landings, a restore has at most 8 s of quiet. If the store is too slow for that, the restore is refused, and changes nothing.
