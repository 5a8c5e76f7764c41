# `kedge export` said "not found" of a repository whose index was lost

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** `verify` named the loss, and `export` did not.
- **Cause:** The route for bundles did not look for the files of a lost log.
- **Fix:** It does, before it answers 404.
- **Test:** `TestExportNamesALostIndex` in `admin`.
- **Cost:** A listing and a read for each bundle of a name that has no log.
