# In mid-upgrade, the new command could not cancel a landing

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the core.
- **Showed:** A server of 392d35b answered 400 to `landing cancel`, `limits` and an owner's `hook add`. The landing then landed.
- **Cause:** The clients had begun to send `since` on those routes, and a server refuses a parameter that it does not know.
- **Fix:** On that refusal the three clients send the request without their own position. They never drop one that the caller gave.
- **Test:** None is left. Every server that can share a bucket with this build takes `since`, so the second request has gone, with [named positions](../../decisions/name-what-was-seen.md).
