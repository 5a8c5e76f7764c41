# One token could pile up stops of LFS uploads, which each of its batches then listed

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of the copy that demand builds, and of seven other fixes](../../reviews/checked-copies-and-marks.md).
- **Showed:** 100 refused uploads left 100 stops. Each batch and each push of that token read all of them into memory, and only the limits on rate bounded their number.
- **Cause:** [Each stop has a key of its own.](renewed-stop-swept.md)
- **Fix:** Once a stop is written, those that were listed before it are deleted. So a token has about as many as it has requests under way.
- **Test:** `TestSweepsDeleteTheStopsOfFormat8`. The stops have since [been deleted](../../decisions/lfs-private-uploads.md), with the test of this fix.
- **Cost:** A listing and a deletion for each refused upload.
