# A small change to a very large file is refused for want of disk

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of pushes.
- **Showed:** With `--cache-limit 256MiB`, a push of 4 kB that adds a line to a file of 132 MB.
- **Cause:** A delta's base and its result are temporary files, and count against the upload.
- **Left:** Stream the result, and give bases room of their own. Not tried yet.
- **Test:** `TestSmallChangeToALargeFileFindsDisk` is expected to fail.
