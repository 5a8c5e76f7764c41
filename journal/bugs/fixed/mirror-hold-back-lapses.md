# Deletions that were held back were made by the next pass

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the mirror.
- **Showed:** A replaced source cost 20 of 21 refs, with status 0 and no `--force`.
- **Cause:** The held pass still copied the new refs, and the next one counted those in its half.
- **Fix:** A [plan](../../decisions/mirror-plan.md) that is held back changes nothing, so every later pass judges the same one. Sides with no commit in common are held back too.
- **Test:** `TestMirrorHoldsBackAllOfAPlanThatLooksLikeAnAccident`, `TestMirrorDeletesNothingWhenItsSourceShrinks` in `internal/admin`.
- **Cost:** Other refs wait too. A history that is rewritten from its first commit needs `--force`.
