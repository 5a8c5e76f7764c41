# A fast clock ends tokens early

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** A server that is ten minutes fast refuses a token with nine to live, and admits one that begins in nine. So it is if the store, or a proxy before it, is fast. That breaks `clocks`.
- **Cause:** Tokens go by [the later of two clocks](../fixed/slow-clock-admits-an-expired-token.md).
- **Left:** Two clocks that differ cannot say which is right, and to trust the earlier would admit expired tokens. A store that checks signatures refuses a server that is 15 minutes off anyway.
- **Test:** `TestFastClockRefusesNoGoodToken` in `lab/e2e` is expected to fail.
