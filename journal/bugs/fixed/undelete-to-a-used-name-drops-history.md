# An undelete under a name that had been used left its history behind

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** Admitted by [an earlier fix](undo-after-undelete.md).
- **Showed:** A force-push from before the rename could not be undone.
- **Cause:** Another repository had had those positions.
- **Fix:** In format 7 the past is moved beyond both repositories' positions, by a number that readers add. A noted position then gets 410, and never another repository's refs. A repository that comes back to its own name keeps its positions.
- **Test:** `TestPastComesAlongToANameThatHasBeenUsed` in `maintain`.
- **Cost:** Nothing brings back events that format 4 dropped when a name was used again.
