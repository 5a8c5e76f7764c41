# An import said that it had succeeded, and lacked data

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** It exited with 0 without the refs that a shallow URL cuts, without the LFS objects in `lfs.storage` or of a URL, without a
  damaged or a symbolic branch, and with some agent's branch as the default if the source's had no commit.
- **Cause:** Git's warnings were dropped, and nothing compared the result with the source.
- **Fix:** A source that is shallow, damaged or partly unreadable is refused before anything is sent, and a mirror must have every ref that
  its URL lists. Symbolic refs are copied as plain ones. The default branch is the source's, [with care](import-unborn-head.md) if it has no commit. From `lfs.storage`, which may be
  shared, come the objects that are pointed to. Afterwards the server is asked for its refs, and for each LFS object that they need; those
  that it lacks are named, with status 3. `--replace` compares at its own position. `--follow` checks what is new, and what was lacking.
- **Test:** `TestImportRefusesASourceThatItCannotReadWhole`, `TestImportRefusesAFolderOfRefsThatItMayNotRead` (not as root),
  `TestImportOfAPartialCloneNamesItsLFSObjects`, `TestImportCopiesASymbolicBranch`, `TestImportKeepsADefaultBranchThatHasNoCommit`,
  `TestImportBringsOrNamesEveryLFSObject`, `TestMirrorNamesAnLFSObjectUntilItHasCome` and `TestImportChecksWhatTheServerHas` in
  `internal/admin`.
- **Cost:** An import lists the refs once more, and reads the size of each of the source's objects. A source whose HEAD names a branch that
  it lacks may need an administrator's token.
