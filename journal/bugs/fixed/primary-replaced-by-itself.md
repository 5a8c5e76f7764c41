# A primary could take its own swap for another server's

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Reading the code; who read it is not recorded.
- **Showed:** By reading, and then in a test: a primary left its rounds, and skipped the work that follows the last push.
- **Cause:** It read the index after a swap of 64 entries had landed and before that was answered.
- **Fix:** It waits a second for such an answer before it decides.
- **Test:** `TestNext`, in its story of a server's own swap, in `internal/repo/maintain`.
