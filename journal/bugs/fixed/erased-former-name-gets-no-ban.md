# A former name gets no ban once it has been erased

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the fixes to purges.
- **Showed:** A repository was renamed, and purged more than a window later. A stale clone then pushed the secret to the old name.
- **Cause:** Only names with a living or deleted repository counted as kin.
- **Fix:** A free name is banned too, if its tombstone shows that the repository was the last to have it, and the token covers it.
- **Test:** `TestPurgeBansAFormerNameThatHasBeenErased` in `maintain`.
