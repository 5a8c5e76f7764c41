# One LFS upload that gets 403 stops `mirror --push` for every ref

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent reading of [an earlier fix](refused-lfs-upload-counts-as-sent.md), whose entry admitted it.
- **Showed:** A side branch had an LFS object, whose upload the other host answered with 403. The pass failed, and `main` was not copied. With 422 it was. The manual says that a refused object holds back the refs that need it.
- **Cause:** Of an upload's statuses, only 413 and 422 count as the refusal of one object.
- **Fix:** A 403 or a 507 counts too, once the host has accepted a batch. A batch that is itself refused still fails the pass.
- **Cost:** If a host refuses every upload so, each object is tried by itself, as after a 413.
- **Test:** `TestForbiddenLFSUploadHoldsBackNoOtherRef` in `internal/admin`, for each of the four statuses.
