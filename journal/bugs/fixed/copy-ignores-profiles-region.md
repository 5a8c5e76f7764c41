# The copier ignored the region of the copy's profile

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** With `AWS_REGION` set, a copy to another region always failed.
- **Cause:** The SDK lets that variable outrank a named profile.
- **Fix:** A named profile's region is used, if it has one.
- **Test:** `TestNamedProfileGivesItsRegion`.
- **Cost:** None.
