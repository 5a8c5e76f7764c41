# `kedge repair` found nothing in a copy of a folder store, if the name had a capital or a leading dot

2027-01-06. **Fixed.** Class: wrong answer.

- **Found by:** An independent tester of the operator's tools.
- **Showed:** With a copy of a `file://` store given as a plain path, a repair of `acme/Web` or `acme/.github` said that it "has no good copy" of a pack that it had.
- **Cause:** A folder store escapes such names, and the repair looked only under the key itself.
- **Fix:** It looks under both names, for files and for the list of LFS objects.
- **Test:** `TestCopyOfAFolderStoreIsASourceWhateverTheNames` in `admin`.
