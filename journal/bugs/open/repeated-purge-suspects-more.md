# A repeated purge can report a repository that the first rightly passed over

2027-01-09. **Open.** Class: broken promise.

- **Found by:** Seed 200 of `TestRandomHistoriesWithCopiesAndPauses`, the only one of 205 that failed.
- **Showed:** A build before format 7 had undeleted a fork twice. It was deleted, and a purge with `--forget-deleted` erased it and succeeded. The same purge then reported another fork of its parent, which had the object too. Nothing was lost, and no kin kept the object.
- **Cause:** An erasure keeps no lineage that has a gap. The second run knows only the name, so it reports all that may be kin.
- **Left:** Nothing was built. The erasure could keep the lineage and its gap, but that is a new stored field, and so a new format.
- **Test:** `TestPurgeThatErasesAShortenedLineSaysTheSameAgain` in `maintain` is expected to fail.
