# Under a limit of a few bytes on pushes, a landing got no answer

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** An independent check that read the code.
- **Showed:** With `max_push_bytes` under 32, as one might set it to stop all uploads, `POST ~/merges` took 12 s and ended as unknown.
- **Cause:** A stack that only refuses landings was pushed with a pack of no objects. That is 32 bytes, so it was refused too, again and again.
- **Fix:** A stack that adds no object has no pack. What is logged is the same.
- **Test:** `TestLandingIsAnsweredUnderAnyLimitOnPushes` in `server/api`.
