# Routine collection found nothing while the default branch kept getting large files

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, by reading. No release had it.
- **Showed:** After two pushes of large files to `main` within one window, a routine collection left an expired branch. A busy repository of that kind would have kept all its garbage until someone ran `gc`.
- **Cause:** A routine collection stops at the first pack that is younger than its horizon. A seal moves packs of large blobs to the front, with their dates. So it stopped within the segments. So did the packs that a collection reserves against merges.
- **Fix:** The dates in the segments do not count.
- **Test:** `TestYoungLargeBlobsInSegmentsDoNotHoldUpRoutineCollection` in `maintain`.
