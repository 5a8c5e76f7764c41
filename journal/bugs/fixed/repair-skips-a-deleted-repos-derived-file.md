# Every backup pass said to run `kedge repair`, which put nothing back

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** A repository was deleted, its name was used again, and the bucket lost one of its derived files. `verify` and `repair` passed, and each pass of `bucket copy` failed.
- **Cause:** Both made their own list of derived files, without those of the name's earlier repositories. The checks of pins made two more lists.
- **Fix:** All four take their files from `wal.Needs`, as the copier and the sweep do. `repair` puts such a file back.
- **Not chosen:** To fail if there is no copy. An undelete does without the file, and no entry can drop it, so the successor's `verify` would fail for the whole window. Both commands name it, and pass.
- **Test:** `TestRepairPutsBackADerivedFileOfTheNamesEarlierRepository` in `maintain`.
- **Cost:** Both read those files too.
