# A change that is on its way to the log applies though its token has been revoked

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent reading of the documents.
- **Showed:** The store held a commit's swap while its token was revoked. The commit then applied. That breaks `held-open`.
- **Cause:** The token is last checked before the entry leaves its receiver. Revocations are in another log, and the store has no write that depends on two keys.
- **Fix:** A change that overlaps a revocation may apply. What was false was the answer: after 12 s an unknown outcome was forgotten, and `servers_unheard` was 0.
  Now [a change is in flight until the log has decided it](../../decisions/revoked-with-proof.md), a purge or `gc` stops, and the command exits with 3 unless every server has confirmed.
- **Test:** `TestChangeOnItsWayToTheStoreDoesNotOutliveARevocation`, `TestRevocationIsNotConfirmedWhileAChangeOfItsTokenIsInFlight`, `TestRevocationIsNotConfirmedWhileItsWaitingLandingIsBeingLanded` and `TestRevocationEndsAPurge` in `lab/e2e`.
- **Cost:** A revocation can take 3 s longer. None is confirmed for an hour after a server has crashed.
