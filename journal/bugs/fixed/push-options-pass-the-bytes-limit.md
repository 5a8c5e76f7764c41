# Push options were stored past the limit on bytes

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of checks and landing.
- **Showed:** An owner with a limit of 100,000 bytes stored 2.85 MB as options.
- **Cause:** Only a deletion was charged for its options.
- **Fix:** So is every push, landing and restore.
- **Cost:** None.
- **Test:** `TestOptionsAndNewLogsAreChargedFor`.
