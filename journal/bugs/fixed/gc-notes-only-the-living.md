# `kedge repo gc` wrote no notes for the LFS objects of a repository that was undeleted

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [`verify`'s false alarm](verify-after-lfs-upload-again.md).
- **Showed:** 40 objects had no notes. After a deletion, an undelete and a `gc` they still had none, so a later loss could not be named.
- **Cause:** It looked only at what the living repository had uploaded itself.
- **Fix:** It also looks at its ancestors, which may have been purged, and at the name's deleted repositories. A hold keeps notes as it keeps their objects.
- **Test:** `TestLFSObjectsAndTheirNamesLastAsLongAsTheyAreKept` in `maintain`.
- **Cost:** A requested `gc` of a fork lists its ancestors' LFS objects and their notes.
