# An import left out a source's `refs/kedge/import` without a word

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the later fixes to upkeep](../../reviews/checked-later-upkeep-fixes.md).
- **Showed:** Any writer of all refs may push that name. An export had it, and an import of that export ended with status 0 and without it, or what only it reached.
- **Cause:** The name was taken for a leftover of an earlier import.
- **Fix:** It is imported like any other, and the slices [take another name](import-ref-clashes.md). In the target it is still taken for an earlier run's if the source lacks it.
- **Test:** `TestImportOfRefsThatClashWithItsOwn` in `internal/admin`.
