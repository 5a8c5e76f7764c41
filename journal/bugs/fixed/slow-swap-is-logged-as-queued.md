# The access log counts a slow swap as `queued`

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** When a quick store slowed down, the only push to an idle repository had no time under `swapping`.
- **Cause:** Only a swap that was answered sets `Head.Took`. One that is given up as late, and then found to have applied, counts as the rest of `Head.Held`.
- **Fix:** If the committer has timed no swap, all the time for which it held the entry counts as `swapping`. Timing the lost swap itself would also have taught the committers that the store is slow, after one hung connection.
- **Test:** `TestSwapThatIsGivenUpIsLoggedAsSwapping` in `lab/e2e`.
