# A refused LFS object was taken for an outage, and a mirror copied nothing

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check of [the fix for outages](follower-exits-in-an-lfs-outage.md), which had caused it.
- **Showed:** A host answered a large upload with 413 and closed the connection, or first with 429. `mirror --push` said that the LFS server was down, and copied no ref.
- **Cause:** Any sign of an outage in a run of Git LFS counted before its refusals.
- **Fix:** A refusal counts first. Each object is then sent by itself, which shows an outage if there is one too.
- **Test:** `TestForbiddenLFSUploadHoldsBackNoOtherRef` in `internal/admin`, whose host now also limits the rate.
