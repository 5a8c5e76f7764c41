# Rollbacks by hand can leave a log that names a missing file

2027-01-09. **Open.** Class: lost data.

- **Found by:** [An independent check](../../reviews/one-way-to-commit.md).
- **Showed:** In 24 of 500 random stories with rollbacks to and fro between histories. With rollbacks only to earlier states, in 1 of 1,500, on a store that keeps no metadata.
  In about 1 schedule of 1,800, [one rollback met a sweep's deletion](../../decisions/restored-logs.md).
- **Cause:** [For the first kind, every answer is one that a sound bucket would give](../fixed/kept-record-and-two-restores.md). None of the random stories has been traced.
- **Left:** Trace them, and refuse a store that keeps no metadata. `TestLogOutlastsAnyNumberOfRestores` with its limit on histories lifted found no loss in 500 stories, so it is not the test that did.
- **Test:** `TestLogOutlastsRestoresToAndFroBetweenTwoHistories` is expected to fail. It stages only the first kind.
