# Git never waits and repeats a push that is over a rate

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With `http.maxRetries`, such a push failed at once. Git 2.54 to 2.56 likewise fail a clone whose allowance ends after its first request. No Git repeats an overload's 503.
- **Cause:** Git repeats only a request that got 429, and never a push's POST. But a push's listing passes whatever the rate, since a deletion begins with it, and no limit may refuse that.
- **Left:** Not reached. A listing does not say whether a deletion follows, so the server itself would have to wait.
- **Test:** `TestPushThatIsOverItsRateIsToldToWait` in `server` is expected to fail.
