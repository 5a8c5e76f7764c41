# One flipped bit in the format level stopped the whole backup

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** `TestCopyNeverGetsWorse`, once the newest format was 8. It was then changed to flip another bit, and a second reader put it back.
- **Showed:** The level read 9. Each pass asked for an upgrade, and copied no repository. `take-back` would also lower a level that really was newer, without `--force`.
- **Cause:** The level has no checksum, and a newer one ended a pass before it began.
- **Fix:** It is held as any damaged key is, and the failure names both causes. Each index has its own format, so a log that really is newer is held too. Taking a newer level back needs `--force`.
- **Test:** That one, and `TestNewerLevelIsTakenBackOnlyByForce`, in `bucketcopy`.
