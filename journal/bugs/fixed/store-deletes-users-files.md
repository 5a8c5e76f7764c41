# Kedge deleted files on a disk that it had not made

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** The independent check at the start of the round.
- **Showed:** `kedge store --dir` and `kedge dev --dir` deleted every file in a folder named `files`. By reading, `kedge dev` also deleted
  anybody's `cluster.json`, a folder bucket any old file among its temporary ones, and the cache any of its files whose name has 32
  characters and a dot.
- **Cause:** Each took what it found for a leftover of its own.
- **Fix:** Each removes only names of the form that it makes. `kedge dev` refuses a folder whose `cluster.json` is not its own. The cache
  still empties `kedge-temp`, which is its own name.
- **Test:** `TestRestartLeavesOtherPeoplesFiles` in `internal/dev/standin`, `TestOnlyOurOwnManifestIsReplaced` in `internal/dev`,
  `TestOpenRemovesOnlyItsOwnAbandonedFiles` in `internal/bucket/folder`, `TestFileThatOnlyLooksLikeTheCachesIsLeft` in `internal/cache`.
