# `kedge clone` refused a sparse folder whose name is not in UTF-8

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent check.
- **Showed:** Git checked out a folder with a name in Latin-1, and `kedge clone --sparse` said that it was no path within the repository.
- **Cause:** `fs.ValidPath` also refuses such bytes.
- **Fix:** It is asked only about the path's form.
- **Test:** `TestASparseFolderNeedNotBeInUTF8` in `clone` failed without the fix.
