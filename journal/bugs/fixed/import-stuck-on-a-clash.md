# One ref that was in another's way stopped every later import

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** The source renamed `feature` to `feature/a`. No later import, with `--force` or `--follow`, took another branch or tag. Any writer could stall a mirror in the same way.
- **Cause:** An import deletes no ref, so the new one clashed with the old, and its whole batch was refused.
- **Fix:** A ref that clashes with one of the repository's is left alone and named, as one that has diverged is. The others arrive, and the command fails and says what to delete.
  A protection that refuses the importer still ends the run, and names its ref. That is the operator's own setting.
- **Test:** `TestImportGoesOnPastARefThatIsInAnothersWay` in `admin`.
