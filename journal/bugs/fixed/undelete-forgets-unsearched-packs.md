# An undelete forgot which packs were never searched

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** An independent review.
- **Showed:** A repository that was deleted and undeleted soon after an import kept its segments as they were copied. Those can be half as large again.
- **Cause:** `PacksToFork` listed the fields to keep, and lacked `Verbatim` and `Reversed`.
- **Fix:** From format 10 on it keeps every field but the two that belong to the old log.
- **Test:** `TestUndeletedRepositoryKnowsWhichOfItsPacksWereNeverSearched` in `maintain`.
- **Cost:** A rule of format 10.
