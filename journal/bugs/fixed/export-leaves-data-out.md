# An export said that it had succeeded, and lacked data

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** It exited with 0 without the LFS objects whose pointers were not canonical; without 39 of 40 after the repository was deleted
  meanwhile; without any ref where Git defaults to reftable; and with its objects in another repository if `GIT_COMMON_DIR` was set. It
  synced nothing. One damaged LFS object made it fail altogether, which had been fixed already.
- **Cause:** Nothing looked at the result, Git ran with the user's variables and defaults, and an absent LFS object was only a warning.
- **Fix:** Every form of pointer that git-lfs reads counts. Each absent object is named, with status 3. Git gets only those of its variables
  that concern transport and configuration, and our formats. The result is read back with `for-each-ref`, `symbolic-ref` and `fsck
  --connectivity-only`, and synced. If Git finds fault, the export is kept, and the status is 3.
- **Test:** `TestExportHasTheObjectOfEveryFormOfPointer`, `TestExportThatOutlivesItsRepositoryIsNotCalledWhole`,
  `TestCopiesIgnoreTheUsersRepositoryAndFormats`, `TestExportThatLacksAnObjectIsKeptButNotCalledWhole` and `TestAllOfAnExportIsSynced` in
  `internal/admin`; `TestLFSObjectsAreRescuedAndRepairedFromAFolder` in `lab/e2e`.
- **Cost:** An export walks its history once more, as a clone does. A pointer to an object that was never uploaded now gives status 3, not
  0, since it cannot be told from a lost one.
