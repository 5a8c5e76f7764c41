# An undelete or a fork ended the guard of pruned refs

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the fixes of format 8, before their release.
- **Showed:** A bare clone was made through the active view. After a deletion and an undelete, its `git push --mirror` deleted every idle branch.
- **Cause:** A fork entry did not carry what was known of the listings.
- **Fix:** It does, in `Fork.Shortened`.
- **Test:** `TestMirrorPushAfterAPruneThroughTheActiveViewDeletesNothing`.
