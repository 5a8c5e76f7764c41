# A restore passed the repository's size limits

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of checks and landing.
- **Showed:** `PUT ~/bundle` took a file of 100 KB where `max_object_bytes` was 2,000.
- **Cause:** It was checked under the server's limits alone.
- **Fix:** It is checked under a push's, and refused if they change meanwhile.
- **Cost:** To restore more than `max_push_bytes`, raise that first.
- **Test:** `TestRestoreMeetsTheRepositorysSizeLimits`.
