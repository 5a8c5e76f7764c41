# An import of a URL that was interrupted could never be resumed

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's commands.
- **Showed:** Every later run failed on the locks that the killed `git fetch` had left. Of two imports at once, one failed on `refs/kedge/import`.
- **Cause:** Nothing removed those locks, and a moved ref was final.
- **Fix:** The kept copy is locked for the run, and stale locks are removed. An import that is overtaken lists again and carries on.
- **Test:** `TestImportOfAURLResumesOverTheLocksOfAKilledGit`, `TestImportThatAnotherOvertakesCarriesOn` in `internal/admin`.
- **Cost:** Two imports of one URL into one repository, with one work folder, take turns.
