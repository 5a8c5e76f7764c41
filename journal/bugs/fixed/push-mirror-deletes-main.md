# `--push` deleted the other host's `main` through a symbolic ref

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** `master` was an alias there. Its deletion in Kedge took `main`, with status 0.
- **Cause:** Git applies an update to a symbolic ref's target, and the mirror did not know which refs those were.
- **Fix:** It lists them with protocol v2, and never writes one. For a host without v2, it lists again after a push of a branch that had the value of the default or another mirrored one, and puts that back if it has moved along.
- **Test:** `TestPushNeverWritesThroughASymbolicRef` in `internal/admin`.
- **Cost:** A second listing in each survey, and one after such a push. Without v2, the branch is wrong until then, and stays so if the mirror is killed in between.
