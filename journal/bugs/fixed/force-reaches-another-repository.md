# `--force` overwrote work that it was not given for

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** A second independent check of the fixes to the mirror.
- **Showed:** `'*' --finish --force` deleted a repository that had been made again after its cut-over. A `--finish --force` that waited for its source rewound what was pushed after a second one had finished.
- **Cause:** `--force` counted everywhere but for a list of exceptions, one of which was checked before the wait.
- **Fix:** One rule, `whyNotForce`, is applied to each listing of the target. Refs that are open to pushes are given up only by name, and only as the command first found the repository.
- **Test:** `TestForceOverwritesKedgesOwnWorkOnlyByName` and `TestForceLapsesWhenAnotherProcessCutsOver` in `internal/admin`.
