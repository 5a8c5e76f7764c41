# Every pass failed on a healthy bucket after renames that returned to a name

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the search for lost empty keys, before its release.
- **Showed:** A repository had the names a, b, c, b, d and e. Each pass then said that the source had lost the key that lists c under a. It never had that key.
- **Cause:** The shortened lineage lacks the first b, so it has a pair of names for which no server writes a key. The copier wrote one in the copy, and then missed it in the source.
- **Fix:** A key is not lost if the source's other keys lead from its one name to the other, unless it lists a fork under its parent.
- **Test:** `TestPassMissesNoKeyAfterRenamesThatReturnToAName` in `bucketcopy`.
