# `--push` deleted the other host's `main` through a symbolic ref

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** `master` was an alias there. Its deletion in Kedge took `main`, with status 0.
- **Cause:** Git applies an update to a symbolic ref's target, and the mirror did not know which refs those were.
- **Fix:** It lists them with protocol v2, and never writes one. On a host without v2, it leaves a branch that has had the default one's value for as long as the process has known it. An alias of another branch is not seen there.
- **Test:** `TestPushNeverWritesThroughASymbolicRef` in `internal/admin`.
- **Cost:** A second listing in each survey. Without v2, such a branch waits until the default one moves.
