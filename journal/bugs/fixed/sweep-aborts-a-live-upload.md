# A sweep aborted a live upload after a restore of the bucket

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of forks, and of what holds a file against a sweep](../../reviews/checked-forks.md).
- **Showed:** In a staged test, the bucket was put back after a sweep's last page of keys, and before it listed the unfinished uploads. It aborted one that the restored log had begun.
  That fails a large push. On Ceph, which can go on listing an upload that has ended, it can destroy the file.
- **Cause:** The plan was checked against the log after each page of keys, but not after that listing.
- **Fix:** It is checked after that listing too, unless there is no upload.
- **Test:** `TestSweepAbortsNoUploadOfARestoredLog` in `maintain`.
