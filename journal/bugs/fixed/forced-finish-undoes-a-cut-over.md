# `--force` for one repository of a move undid the cut-over of another

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the fixes to the mirror.
- **Showed:** A repository's own mirror was finished, and it took pushes. `'*' --finish` advised `--force` for another repository. That rewound the first one's `main`, deleted its new branches, and exited with 0.
- **Cause:** A finished mirror was spared only if its patterns were the command's.
- **Fix:** `--finish` changes no finished mirror, whatever its flags, and nor does any command with a pattern.
- **Test:** `TestForceThatIsMeantForAnotherSparesAFinishedMirror` in `internal/admin`.
