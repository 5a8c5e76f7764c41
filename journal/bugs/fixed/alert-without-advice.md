# A new alert had no advice, so a test failed

2027-01-05. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests.
- **Showed:** `TestEveryAlertHasAdvice` failed in an early full run: the operator's guide did not mention `KedgeWorkBrokenOff`.
- **Cause:** The test was right, and failed every time. `b88c805` added that alert, for a panic that a server survives, and no advice with it.
- **Fix:** A row under [When things fail](../../../docs/operations.md#when-things-fail), in `79c216c`.
- **Test:** The same test, in `deploy`, unchanged.
