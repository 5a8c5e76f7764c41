# A push failed for an LFS object that its pusher had uploaded to the free name

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix that caused it](upload-to-a-free-name.md).
- **Showed:** Another subject created the repository, and the uploader pushed from a clone without the content.
- **Cause:** A batch of uploads ignored hidden objects, so that a second upload could show them.
- **Fix:** The server makes that second upload itself, from the caller's own hidden object, before it answers the batch. It sends a blank every 5 s meanwhile, since Git LFS gives up after 30 s of silence.
- **Not chosen:** Only to answer that the object is there. `git lfs push --all` would then succeed and leave it hidden.
- **Test:** `TestUploaderToAFreeNamePushesWithoutTheContent` in `lfs`.
- **Cost:** Such objects are copied one at a time, and count against the limits as uploads do.
