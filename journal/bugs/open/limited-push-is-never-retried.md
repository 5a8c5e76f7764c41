# Git never waits and repeats a push that is over a rate

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With `http.maxRetries`, such a push failed at once. Git 2.54 to 2.56 likewise fail a clone whose allowance ends after its first request. No Git repeats an overload's 503.
- **Cause:** Git repeats only a request that got 429, and never a push's POST. But a push's listing passes whatever the rate, since a deletion begins with it, and no limit may refuse that.
- **Tried:** A listing does not say whether a deletion follows, so in 98068696 the server itself waited, for up to 3 s. That passed the script. But each waiting push kept its memory and its place. So at 300 pushes a second over the limit, 28 to 57% of that token's pushes to other owners got 503, as `over-rate-pushes-refuse-others.py` showed. It was taken back.
- **Left:** To bound the pushes that wait.
- **Test:** `TestPushThatIsOverItsRateIsToldToWait` in `server` is expected to fail.
