# A second undelete emptied the list of forks

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of forks and collection.
- **Showed:** The fork lived, and named its parent.
- **Cause:** An undelete dropped each earlier self that had no LFS objects.
- **Fix:** It keeps the earliest, and the latest of each name: see [identity](../../decisions/kin.md).
- **Test:** `TestForksAreListedThroughAnyUndeletes`, `TestKinAreToldApartThoughAnOlderBuildHasShortenedTheLine` in `maintain`.
- **Cost:** A lineage grows with each new name. [One case of older builds](fork-of-a-forgotten-name-unlisted.md) is left.
