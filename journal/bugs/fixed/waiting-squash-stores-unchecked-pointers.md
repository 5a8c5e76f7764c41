# A squash that waited let a later landing point to an LFS object that was not there

2027-01-10. **Fixed.** Class: wrong answer.

- **Found by:** An independent check, with `waiting-squash-stores-unchecked-pointers.sh`.
- **Showed:** A fork's branch added an LFS file and then removed it. Its squash waited and failed. The first commit then landed alone, and every clone of `main` failed for want of the object.
  In an undeleted repository, the uploader's object was never shown, and its next push got 422.
- **Cause:** A landing checked and confirmed only the pointers of its result. One that waits stores its whole source, and no later change looks at a pointer that is stored.
- **Fix:** The entry that stores a waiting source checks and confirms its pointers by the same code as a push. A dry run first missed that check, as `dry-run-passes-a-waiting-squash-without-its-lfs.sh` showed.
- **Left:** Pointers that an earlier release has stored in that way stay unchecked.
- **Test:** `TestALandingThatWaitsNeedsTheObjectsOfAllThatItStores` and `TestASquashThatWaitsShowsTheUploadsOfItsEarlierCommits` in `server/lfs`.
- **Cost:** Such a squash is refused unless the target has the objects of all its commits. Every waiting landing that brings objects reads its bases' root trees once more.
