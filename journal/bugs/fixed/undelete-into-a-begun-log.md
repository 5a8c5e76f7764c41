# An undelete drops the history if its new name has a log, though it never had a repository

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check](../../reviews/checked-forks-and-catalogs.md).
- **Showed:** `kedge repo undelete Acme/Web --as acme/web` succeeded with no history, so a force-push from before could not be undone.
- **Cause:** Room for the old positions was made by writing a log's first index above them. A claim on another spelling, a pending LFS object or a refused push had already begun the log.
- **Fix:** The undelete logs a skip, as an import does. The special first index is gone, and so is the replica's allowance for it.
- **Test:** `TestUndeleteThatMendsTheCaseOfANameKeepsItsHistory` in `admin`.
