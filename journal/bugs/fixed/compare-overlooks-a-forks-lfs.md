# Compare said that a fork's change may land, though its LFS objects were missing

2027-01-09. **Fixed.** Class: wrong answer. It was never released.

- **Found by:** An independent check.
- **Showed:** A fork's branch added an LFS file. Compare said "This may land", and the landing got 422.
- **Cause:** A landing copies no LFS objects, and a comparison did not look for them.
- **Fix:** A comparison with another repository makes the landing in memory, and reports its refusal.
- **Cost:** Such a comparison merges twice.
- **Test:** `TestCompareKnowsThatAForksLFSObjectsAreNotCopied`.
