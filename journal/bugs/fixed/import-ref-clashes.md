# Any writer could make a repository's backups fail to import

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Not recorded.
- **Showed:** A source had the ref `refs/kedge`, which any writer of all refs may push. Its import was refused with "ref name clashes with another", however often it was run. So it was with a ref under `refs/kedge/import/`.
- **Cause:** An import keeps its slices under `refs/kedge/import` until its end.
- **Fix:** If that name clashes with a ref of the source or the target, it takes the first `refs/kedge-import-N` that does not.
- **Test:** `TestImportOfRefsThatClashWithItsOwn` in `internal/admin`.
