# A fast clock ends tokens early

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** A server that is ten minutes fast refuses a token with nine to live, and admits one that begins in nine. So it is if the store, or a proxy before it, is fast. That breaks `clocks`.
- **Cause:** Tokens go by [the later of two clocks](slow-clock-admits-an-expired-token.md).
- **Fix:** [`nbf` goes by the earlier clock](../../decisions/tokens-mean-what-they-say.md), so a fast one begins no token early.
- **The contract:** A token must be valid by both clocks, so a fast one still ends it early. Two clocks that differ cannot say which is right, and to trust the earlier would admit expired tokens.
- **Test:** `TestFastClockBeginsNoTokenEarly` in `lab/e2e`.
