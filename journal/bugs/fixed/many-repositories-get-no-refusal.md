# An overload of many repositories is not refused

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** `kedge-lab many`, at two to five times its peak.
- **Showed:** 8,018 outcomes were unknown. The window that [credits](../../decisions/credits.md) replaced had left none, so this was a regression.
- **Cause:** No committer has a backlog, and no credit counted the calls with which many repositories fill a store together. Each call that waited also dialed, until connecting took the processors.
- **Tried:** 944fecf6 bounded the pushes that wait for anything but a turn. `TestBurstIsNotTurnedAway` failed in 7 runs of 10 with it, so it was reverted.
- **Fix:** [The store's calls have a credit of their own, and dials are bounded.](../../decisions/store-credit.md)
- **Test:** `TestFullStoreIsKeptBusyAndItsWaitsShort` and `TestSlowOrSilentStoreCostsNoCredit` in `bucket`; `TestCrowdOfRequestsMakesFewDialsAtATime` in `s3`.
