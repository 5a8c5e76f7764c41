# `'*' --force` deleted a copy with a push that had just arrived

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check.
- **Showed:** An agent's first push to a ref outside the mirror's patterns came just after the pass had listed the copy. The copy was made anew without it, with status 0.
- **Cause:** The listing was older than the position that bound the deletion.
- **Fix:** The refs are listed again, after that position has been read.
- **Test:** `TestCopyIsNotMadeAnewOverAPushToAnOpenRef` in `internal/admin`.
