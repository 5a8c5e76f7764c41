# An import said that all was there, though an LFS object was known to be damaged

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the fix for [a batch that offered damaged objects](batch-vouches-for-damaged.md).
- **Showed:** The server's copy was damaged and marked, and the source had none. The import exited with status 0, and a download gave 500.
- **Cause:** The import's last check counted only an object that was not found.
- **Fix:** It also names one that the batch refuses as damaged, and exits with status 3.
  An independent tester of this fix found that an object which was cut short still passed, since the batch looked at its size before its mark. It now looks at the mark first.
- **Test:** `TestImportNamesAnLFSObjectThatIsKnownToBeDamaged` and `TestImportNamesAnLFSObjectThatIsKnownToBeCutShort` in `admin`.
