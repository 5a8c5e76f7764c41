# A change that is on its way to the log applies though its token has been revoked

2027-01-09. **Partly fixed.** Class: security.

- **Found by:** An independent reading of the documents.
- **Showed:** The store held a commit's swap while its token was revoked. The commit then applied. That breaks `held-open`.
- **Cause:** The token is last checked before the entry leaves its receiver. Revocations are in another log, and the store has no write that depends on two keys.
- **Fix:** A server confirms a revocation only once the token's changes there have ended. So they come before its answer. After 3 s the answer counts that server as unheard, and the command says that a change may still apply.
  That includes a waiting landing that is just being landed.
- **Left:** A swap that is held for longer. Nor is a change waited for if its outcome has been unknown for 12 s, or if its receiver has died, though the answer then counts that server. A purge or a `gc` that has begun goes on.
  To stop those, a revocation would have to swap the index of every repository that the token covers, which can be millions.
- **Test:** `TestRevocationIsNotConfirmedWhileAChangeOfItsTokenIsInFlight` and `TestRevocationIsNotConfirmedWhileItsWaitingLandingIsBeingLanded` in `lab/e2e`. The second was seen to fail without its fix. `TestChangeOnItsWayToTheStoreDoesNotOutliveARevocation` is expected to fail.
- **Cost:** A revocation can take 3 s longer, as it always does within 12 s of an unknown outcome, and so can others through the same server.
