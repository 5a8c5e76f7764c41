# Repeated uploads of one LFS object held up other clients' pushes

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the fixes that nobody else had read](../../reviews/checked-third-fixes.md).
- **Showed:** Staged in `commit`, under a fake clock. For 20 s, an upload of one stored object ended every 50 ms. Of 100 other pushes to that repository, 40 had no verdict in 12 s. With no tags, none took over 140 ms.
  With real servers, and 50 small uploads a second, nothing failed: the uploads must have begun earlier, and be slow.
- **Cause:** It came with [tags](write-that-lands-twice.md). Each upload wrote over the stored object, to repair it. The committer then found another tag, and wrote the whole record again, for as long as that went on.
- **Fix:** An upload reads the stored object, and leaves it alone if it is whole. One of over 256 MiB is still written over, since its client would not wait for the read. To hold up pushes with those takes ten or more such writes a second.
- **Test:** `TestUploadOfAWholeObjectDoesNotWriteItAgain` in `internal/server/lfs`.
- **Cost:** A read in place of the write, or before it if the object is damaged.
