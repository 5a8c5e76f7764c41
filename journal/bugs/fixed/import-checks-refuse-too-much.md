# The new checks of import and export failed where nothing was wrong, or left a backup's LFS objects out

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of import, export and the commands](../../reviews/checked-admin.md).
- **Showed:** All four had worked before [the checks](import-leaves-data-out.md). With `lfs.storage` in the user's configuration, importing
  a backup brought none of its LFS objects. A default branch that ends in a no-break space lost it on import, and gave every export status 3.
  A damaged blob that no ref reaches failed every import. So did a ref that the token may write, but that its view hides.
- **Cause:** `lfs.storage` replaced the source's own folder. Git's answers were trimmed of all space. Pointers were sought in every blob. The
  last check took hidden for absent.
- **Fix:** Both folders are sent. Only a newline is trimmed. If not every blob can be read, those that the refs reach are. The check leaves out
  what the token's view hides.
- **Test:** `TestRestoreFindsTheBackupsLFSObjectsWhereverTheUserKeepsTheirOwn`, `TestDefaultBranchMayEndInAnUnusualSpace`,
  `TestImportIsNotStoppedByDamageThatNoRefReaches` and `TestImportDoesNotMissWhatItsTokensViewHides` in `internal/admin`.
