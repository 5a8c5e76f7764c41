# An upload that was damaged behind a gateway was acknowledged

2027-01-08. **Fixed.** Class: lost data.

- **Found by:** An independent check.
- **Showed:** One bit flipped after TLS had ended. The push succeeded, and a cold server could not clone it.
- **Cause:** Over HTTPS no request had a checksum.
- **Fix:** [Every request signs its body's hash.](../../decisions/upload-checksums.md)
- **Test:** `TestBodyThatIsDamagedOnItsWayIsNotStored` in `bucket`.
