# The store's `ExpiredToken` failed pushes and fetches

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the stores.
- **Showed:** With the store's clock a second ahead, requests failed at each renewal of temporary credentials.
- **Cause:** Kedge replaces the SDK's retries with its own, which took every 400 for final. Its direct requests did not drop refused credentials. And no swap was repeated, even one that the store had turned away.
- **Fix:** The driver takes the SDK's lists of passing and throttling codes, and renews refused credentials. The wrapper repeats, with pauses, a swap that was put off. A conflict after that is reported as an unknown outcome, in case a gateway passed the first request on. A committer's swap is still sent once, since it repeats that itself with another nonce.
- **Test:** `TestAllThatTheSDKRetriesOnlyDelaysACall` and `TestCredentialsThatTheStoreCallsExpiredAreRenewed` in `bucket/s3`, and `TestSwapThatIsPutOffIsRepeatedAndNeverCalledAConflict` in `bucket`. Two tests had asserted the old behaviour: `TestRefusedCheckOfAConnectionIsNoOutage` now uses another final 400, and `TestSwapIsOneRequest` throttles a committer's swap.
- **Cost:** Credentials that have expired for good count as an outage, and a call takes as long to fail as in one.
