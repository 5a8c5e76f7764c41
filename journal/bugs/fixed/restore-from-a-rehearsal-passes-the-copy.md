# A restore from a rehearsal takes a log beyond the backup's positions

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** The work on [the same fault in an export from the backup](../fixed/positions-go-back-on-a-copy.md).
- **Showed:** A repository is exported from a cluster on a copy, and imported into the real one. If that bucket is lost before the next pass, positions go back on the backup.
- **Cause:** The export names the rehearsal's position, which is beyond the backup's, and the import skips past it. It cannot tell a rehearsal from an earlier home of the repository, whose followers hold such positions.
- **Fix:** A rehearsal's servers give the position that the real cluster had as `rehearsed_from` in `~/name`, and the export names that. Keeping a rehearsal's positions below the backup's lost, since one that replaces the backup would then go back.
- **Test:** `TestRestoreFromARehearsalLeavesTheCopyAhead` in `lab/e2e`.
