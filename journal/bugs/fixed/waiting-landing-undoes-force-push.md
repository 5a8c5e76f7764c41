# A waiting landing brought back what a force-push had removed

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of late requests.
- **Showed:** A landing that was to wait raced a force-push of its target. In 57 of 80 races it was logged second, was never dropped, and later landed the removed secret.
- **Cause:** Only the receiver's trial looked at the target. The log did not, between the trial and the entry.
- **Fix:** The state remembers recent rewrites, landed commits and ends of waits. An entry that one of them has overtaken is stale, and its receiver then refuses it. See [the decision](../../decisions/late-requests-in-format-7.md).
- **Cost:** Eight bytes of memory for each, for about 8,192 positions. Below level 7 the gap remains, from the receiver's last look to the entry.
- **Test:** `TestLandingDoesNotBeginToWaitAcrossARewrite`, `TestWaitIsStaleAfterASetback`, `TestWaitEndsWhenAnotherRequestLandsItsCommit`.
