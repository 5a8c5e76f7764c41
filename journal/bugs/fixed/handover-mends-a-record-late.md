# After a handover, a missing record was written again one push late

2027-01-09. **Fixed.** Class: test.

- **Found by:** An independent reading of the tests that had changed.
- **Showed:** `TestNextPushToAQuietLogWritesAMissingRecordAgain` had been changed to allow a second push. Nothing was lost, since the index had the record's bytes meanwhile.
- **Cause:** A committer that took over believed the last record to be written, and left its read-back to the next.
- **Fix:** It makes that read itself, once its pushes are answered. The next committer then needs none.
- **Test:** That test allows one push again. Its log is now staged without a handover between the first two pushes, as it was before handovers existed. With one, the first record would be settled, and no rollback could remove it alone.
- **Cost:** One read more in a run of quiet pushes, after the last one's answer.
