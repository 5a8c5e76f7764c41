# After a purge, an earlier listing answered 503 for good

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of purges.
- **Showed:** `refs?at=` said "try again" if a tag had reached the secret. A file's read said that a commit was not found, and `repo restore` advised a retry.
- **Cause:** Only the bundle knew that an old value can be gone.
- **Fix:** A listing gives the value without peeling it. Whoever reads it, or restores it, is told that it has been purged, with 410.
- **Test:** `TestPurgedSecretLeavesByNoRouteAndReturnsByNone` in `lab/e2e`.
- **Cost:** None.
