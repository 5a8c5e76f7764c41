# A repeated purge can report a repository that the first rightly passed over

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** Seed 200 of `TestRandomHistoriesWithCopiesAndPauses`, the only one of 205 that failed.
- **Showed:** A build before format 7 had undeleted a fork twice. It was deleted, and a purge with `--forget-deleted` erased it and succeeded. The same purge then reported another fork of its parent, which had the object too. Nothing was lost, and no kin kept the object.
- **Cause:** An erasure kept no lineage that had a gap. The second run knew only the name, so it reported all that might be kin.
- **Fix:** From format 10 an erasure keeps such a lineage too, with its gap, the names that lent it files, and which of its selves had LFS objects. So the line is the same before and after.
- **Cost:** A few bytes in such a name's index. A repository that was erased below level 10 is still known only by its name.
- **Test:** `TestPurgeThatErasesAShortenedLineSaysTheSameAgain` in `maintain`.
