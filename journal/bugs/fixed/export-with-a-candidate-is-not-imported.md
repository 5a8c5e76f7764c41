# An export that was taken while a candidate existed could not be imported

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check, with `export-with-a-candidate-is-not-imported.sh`.
- **Showed:** The import into a repository with any queue stopped, and its branches and tags did not arrive.
- **Cause:** The export had the candidate's ref. The import sent that in one push with the others, and the log refused the push.
- **Fix:** Exports, imports and restores leave out each ref for which `wal.IsServersRef`. Another ref in those folders is someone's own: an export has it, and an import names it and exits with 3.
- **Cost:** An export no longer has a commit that only a waiting landing keeps.
- **Test:** `TestNoCopyCarriesTheServersRefs` in `admin`.
