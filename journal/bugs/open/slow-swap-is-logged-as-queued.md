# The access log counts a slow swap as `queued`

2027-01-10. **Open.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** When a quick store slowed down, the only push to an idle repository had no time under `swapping`.
- **Cause:** Only a swap that was answered sets `Head.Took`. One that is given up as late, and then found to have applied, counts as the rest of `Head.Held`.
- **Left:** Not reached.
- **Test:** `TestSwapThatIsGivenUpIsLoggedAsSwapping` in `lab/e2e` is expected to fail.
