# A test that pauses at every step could miss the swap that ends a collection

2027-01-08. **Fixed.** Class: test.

- **Found by:** CI, twice in one run.
- **Cause:** A record is now written beside its swap. The test pauses the n'th write in run n, and the two came in either order. If two runs in a row both paused the record, none paused the swap.
- **Fix:** The swap is always counted first, so each of the two is paused in one run. The test's assertions are unchanged.
- **Test:** `TestPushRevivesGarbageAtEveryStep` in `maintain`.
