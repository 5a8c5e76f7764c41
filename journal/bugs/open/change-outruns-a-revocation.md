# A change that is on its way to the log applies though its token has been revoked

2027-01-09. **Open.** Class: security.

- **Found by:** An independent reading of the documents.
- **Showed:** The store held a commit's swap while its token was revoked. The commit then applied. That breaks `held-open`.
- **Cause:** The token is last checked before the entry leaves its receiver. Revocations are in another log, and the store has no write that depends on two keys.
- **Left:** To stop a swap that is on its way, a revocation would have to swap the index of every repository that the token covers, which can be millions. Nothing was built.
- **Test:** `TestChangeOnItsWayToTheStoreDoesNotOutliveARevocation` in `lab/e2e` is expected to fail.
