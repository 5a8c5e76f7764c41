# After a handover, a missing record was written again one push late

2027-01-09. **Fixed.** Class: test.

- **Found by:** An independent reading of the tests that had changed.
- **Showed:** `TestNextPushToAQuietLogWritesAMissingRecordAgain` was changed to allow a second push. Nothing was lost, since the index has the record's bytes meanwhile.
- **Cause:** A committer that took over from one that had retired believed the last record to be written, and left its read-back to the next.
- **Fix:** Handovers are deleted. They [saved no time](../../decisions/quiet-push-reads.md). A quiet index then keeps two records, not three, so a rollup again comes every third push. Otherwise a cold clone sometimes made a seventh request.
- **Test:** That test, in `maintain`, is again as it was before `c91e31eb`. So are the ceilings that the commit had lowered, in `TestRequestsOfQuietPushesAndColdClones` and `TestEveryEntryThatFitsTakesOneWrite`.
- **Cost:** A quiet push makes 7.0 reads in place of 4.4, and 2.7 requests at a write's price in place of 2.6.
