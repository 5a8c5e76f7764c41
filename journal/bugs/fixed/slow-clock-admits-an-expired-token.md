# A server whose clock was slow admitted a token that had expired

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent reading of the documents.
- **Showed:** A server that was 26 hours slow accepted a token an hour after it had expired.
- **Cause:** A token names a time of day, and only the server's clock was asked. [Ticks](../../decisions/ticks.md) tell only the least time that has passed.
- **Fix:** Tokens go by the later of the server's clock and the store's, so both must be slow to admit one. The store's is the earliest of its last three replies' dates, so one wrong date changes nothing. A folder store has only the machine's clock.
- **Test:** `TestSlowClockAdmitsNoExpiredToken` in `lab/e2e`, and `TestOneWrongDateDoesNotMoveTheStoresClock` in `s3`.
- **Cost:** [A fast store now ends tokens early](fast-clock-refuses-a-good-token.md), as a fast server does.
