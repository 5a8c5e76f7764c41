# SIGTERM failed a running `gc`, `verify` or `sweep`

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** Each ended at once with 503, though a drain promises to fail no request that was taken.
- **Cause:** Jobs were cancelled on purpose, after a `gc` had once held up a drain: its checkpoint had to beat a busy committer. That
  is slow but safe, and the committer's own next checkpoint does as well.
- **Fix:** Jobs run on, like other requests. One that is still running 10 s before `--drain-timeout` is up is ended, and says so.
- **Test:** `TestADrainLetsJobsFinish` and `TestADrainEndsAJobAndSaysSo` in `internal/server/api`.
- **Cost:** A server with a long job takes up to `--drain-timeout` to stop.
