# The copy deleted a revocation's key that the source had lost

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** A review of `TestCopyNeverGetsWorse`.
- **Showed:** Two prunings after the loss, the key was gone from the copy. Its list still had the revocation, but nothing would have logged that again had an older index been put back there.
- **Cause:** Absence was taken for a deletion, which a server makes only after the token has expired.
- **Fix:** The copy keeps such a key until the expiry in its name.
- **Test:** `TestCopyKeepsARevocationsKeyUntilItsTokenHasExpired` and `TestCopyNeverGetsWorse` in `bucketcopy`.
