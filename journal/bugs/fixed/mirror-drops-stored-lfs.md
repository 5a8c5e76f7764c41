# With `external_lfs`, a move left every stored LFS object behind

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** `--finish` exited with 0, and the new cluster had none of the objects that the old one served.
- **Cause:** The setting, which only waives a check of pushes, was taken to mean that there are no objects.
- **Fix:** Whatever the source has is copied. The setting only silences the report of what it lacks.
- **Test:** `TestMoveTakesStoredLFSObjectsThatMightBeKeptElsewhere` in `internal/admin`.
- **Cost:** Such a repository now needs `git-lfs`, unless its source is a Kedge.
