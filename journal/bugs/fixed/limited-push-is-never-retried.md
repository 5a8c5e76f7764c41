# Git never waited and repeated a push that was over a rate

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `limited-push-is-never-retried.sh`.
- **Showed:** With `http.maxRetries`, such a push failed at once.
- **Cause:** Git repeats only a request that got 429, and never a push's POST. But a push's listing passes whatever the rate, since a deletion begins with it, and no limit may refuse that.
- **Fix:** The server waits in Git's place. Once it has read the commands, a push or a landing that is over a rate asks again after 1, 2 and 3 s. A deletion still waits for nothing.
- **Left:** A push is still refused if its account's other requests take the whole allowance for those 3 s. Git 2.54 to 2.56 do not repeat a fetch's POST, though it gets 429. No Git repeats an overload's 503.
- **Test:** `TestPushThatIsOverItsRateWaitsForIt` in `server`. It replaces an expected failure that asked for a 429. Git heeds that only for the listing, where it would refuse deletions too.
- **Cost:** Such a refusal comes 3 s later.
