# `kedge clone` obeyed a line of attributes that Git skips

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of `kedge clone`.
- **Showed:** With a byte-order mark in a nested `.gitattributes`, files had other bytes than Git's.
- **Cause:** Git skips the mark in a file on the disk, but not in the index, where a clone reads it.
- **Fix:** Such a file, or one with a NUL, leaves the checkout to Git.
- **Test:** `TestAttributesWithAByteOrderMark`.
