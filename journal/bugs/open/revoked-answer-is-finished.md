# An answer that has begun is finished though its token has been revoked

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** A download that had begun before a revocation ended whole after it. The guarantees say that a revoked token is refused "even in a request that it holds open". The answer has nothing that was written later, so `held-open` holds.
- **Cause:** Access is checked each time that a request uses its repository, and not as its answer is sent.
- **Left:** A check before each write would cut it off. But *Whole* promises that an answer which has begun ends whole, so the two cannot both hold. *Whole* is kept.
- **Test:** `TestRevocationEndsAnAnswerThatHasBegun` in `lab/e2e` is expected to fail.
