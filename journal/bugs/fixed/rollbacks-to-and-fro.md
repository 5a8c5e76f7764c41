# Three rollbacks during one commit can leave a log that names a missing file

2027-01-09. **Outside the model.** Class: lost data.

- **Found by:** [An independent check](../../reviews/one-way-to-commit.md).
- **Showed:** In 24 of 500 random stories with rollbacks to and fro between histories, by a test that was not kept. A new one, with a rollback at every twelfth call, lost a file in 11 of 500.
  It checks the log after every swap. An earlier try, which found no loss, only lifted the limit on histories in `TestLogOutlastsAnyNumberOfRestores`.
- **Cause:** The test traces each loss, and all had one course. A rollback removes a new file. A second brings it back, and the committer reads it back. A third removes it again, before the swap that links it.
  The same check also found [a loss on a store with no metadata](store-without-metadata.md).
- **Fix:** **None is possible** with calls that concern one key. Let every call for the file meet one history, and every call for the index the other: [each answer is one that a sound bucket would give](kept-record-and-two-restores.md).
  Another read-back would only ask for two more rollbacks. One listing that showed both the index's version and the file would settle it, if listings were atomic. S3 does not promise that, and the two keys are far apart.
- **Verdict:** An assumption of the guarantees, and no bug. Each rollback drops a confirmed write. The next reader misses the file, and `verify` names it.
- **Tests at the time:** `TestFileLostBetweenTwoHistoriesIsMissed`. `TestRestoresToAndFroLoseOnlyAFileThatCameBackForItsReadBack` fails on a loss with any other course.
- **Test:** `TestCommitterReadsBackEachFileThatItHasWritten`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
