# A server whose clock is slow admits a token that has expired

2027-01-09. **Open.** Class: security.

- **Found by:** An independent reading of the documents.
- **Showed:** A server that was 26 hours slow accepted a token an hour after it had expired. A fast one refuses good tokens. That breaks `clocks` and `scope`.
- **Cause:** A token names a time of day. [Ticks](../../decisions/ticks.md) tell only the least time that has passed, so they cannot show that a time has not come.
- **Left:** The store's clock could be a second witness, but a store that is fast would then lock everyone out. Nothing was built.
- **Test:** `TestSlowClockAdmitsNoExpiredToken` in `lab/e2e` is expected to fail.
