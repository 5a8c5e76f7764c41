# An answer that has begun is finished though its token has been revoked

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** A download that had begun before a revocation ended whole after it. The guarantees say that a revoked token is refused "even in a request that it holds open". The answer has nothing that was written later, so `held-open` holds.
- **Cause:** Access is checked each time that a request uses its repository, and not as its answer is sent.
- **Tried:** One wrapper around the answers to all reads and fetches checked the token before each 64 KiB. It cut off only a token that was known to be revoked, so that an outage of the store would break no answer.
  The download of this entry's test then ended early. But so did a `git clone` whose token was revoked in the middle of its pack, with "early EOF"; without the wrapper it ended whole.
  *Whole* promises that it does, and excepts no revocation. The wrapper also cut off the message by which a stream of events says that its token is revoked. It was not kept.
- **Fix:** *Whole* now excepts a revoked token, and [every answer is cut](../../decisions/tokens-mean-what-they-say.md) within 256 KiB. That leaves room for a stream's last message. The wrapper that was tried would have missed listings, which go from files straight to the socket.
- **Test:** `TestRevocationEndsAnAnswerThatHasBegun` in `server`, which is made from the list of routes.
