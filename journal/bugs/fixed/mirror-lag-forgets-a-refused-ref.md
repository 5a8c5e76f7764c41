# A mirror printed a lag of 1 s for a change that had waited 23 s

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the clients.
- **Showed:** That happened after the other host had refused the ref for a while. With `'*'`, the lag was only the pass's own length.
- **Cause:** A pass counted as caught up though it left refs alone. And `'*'` made a new mirror for each pass.
- **Fix:** Each ref that is left alone keeps its time, and so does each repository of a pattern.
- **Test:** `TestLagCountsTheTimeForWhichARefWasRefused` and `TestLagOfManyCountsTheTimeBetweenRounds` in `internal/admin`.
