# A push fails for an LFS object that its pusher had uploaded to the free name

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent check of [the fix that causes it](../fixed/upload-to-a-free-name.md).
- **Showed:** Another subject created the repository, and the uploader pushed from a clone without the content. It worked before that fix, which stays because it closes a leak.
- **Cause:** A batch of uploads ignores hidden objects, so that a second upload can show them.
- **Left:** Nothing has been tried.
- **Test:** `TestUploaderToAFreeNamePushesWithoutTheContent` in `lfs` is expected to fail.
