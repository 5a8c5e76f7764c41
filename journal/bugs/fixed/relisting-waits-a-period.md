# Old forks are listed only a week after the level is raised

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the fixes to purges.
- **Showed:** The manual says minutes. Until then the first purge had to read every log.
- **Cause:** The listing ran beside the sweep, and not at all once that period's sweep had ended.
- **Fix:** The sweeper looks at the level that it has in memory every few minutes.
- **Test:** `TestOldForksAreListedSoonAfterAServerStarts` in `maintain`.
