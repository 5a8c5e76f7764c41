# A mirror held back when its source's queue drained

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `mirror-stops-when-a-queue-drains.sh`.
- **Showed:** Six changes landed at the source. The next pass said that the source had lost over half its refs, and copied nothing.
- **Cause:** The mirror copied and counted the refs of candidates and of waiting landings.
- **Fix:** A mirror owns no ref for which `wal.IsServersRef`, in either direction.
- **Test:** `TestAQueueThatAMirrorCopiesBeginsAtItsFinish` and `TestNoCopyCarriesTheServersRefs` in `admin`.
