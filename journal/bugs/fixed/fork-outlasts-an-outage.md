# A fork takes 29 s to be refused while the store's writes fail

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** With reads working, a fork took 112 s, where 15 are promised. Since a request has had one budget for its waits, it takes 29.
- **Cause:** A pin's failed write is taken for a lost race, and tried again. No deadline covers the whole attempt.
- **Fix:** A pin's swap [is repeated for 9 s](hung-connection-fails-a-fork.md), as any other call is, and then fails as an outage, which no step tries again.
- **Test:** `TestForkIsRefusedInTimeWhileWritesFail` in `lab/e2e`, and [the test of every route](every-route-in-every-outage.md).
