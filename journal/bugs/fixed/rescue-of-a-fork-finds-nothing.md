# A rescue of a fork that had lost its first record found no objects

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check of the operator's tools.
- **Showed:** It exported no ref, though it knew a branch's value, and the bucket had all its objects.
- **Cause:** Only the lost record named the parent's packs.
- **Fix:** If the log has a gap and shows no parent, the rescue looks for the repository's memberships, and reads the files that those pins keep.
- **Cost:** Such a rescue lists all of `members/`.
- **Test:** `TestRescueOfAForkFindsItsParentsObjectsWithoutItsFirstRecord`.
