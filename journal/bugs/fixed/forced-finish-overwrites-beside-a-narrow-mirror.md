# `--finish --force` overwrote a name that had been cut over

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** A third independent check of the fixes to the mirror.
- **Showed:** A mirror with `--only` was begun after the cut-over. The cut-over's job was run again, and rewound `main`.
- **Cause:** Earlier cut-overs counted only if the repository had no mirror. To count them always did not help, since a new mirror erases their record.
- **Fix:** With `--finish`, `--force` takes no open refs under a name that has had any mirror.
- **Test:** `TestForcedFinishSparesACutOverNameThatHasANarrowMirror` in `internal/admin`.
