# After a handover, a missing record is written again one push late

2027-01-09. **Open.** Class: test.

- **Found by:** An independent reading of the tests that had changed.
- **Showed:** `TestNextPushToAQuietLogWritesAMissingRecordAgain` was changed to allow a second push. Nothing is lost, since the index has the record's bytes meanwhile.
- **Cause:** A committer that takes over believes the last record to be written, and leaves its read-back to the next.
- **Tried:** It made that read itself, once its pushes were answered. That passed the old test at no more reads for each push. But a cold clone then made 7 requests where 6 are allowed, in 4 runs of 8, and in none of 8 without it. That was not traced, and the change was undone.
- **Left:** To delete handovers, which costs a quiet push 1.5 reads.
- **Test:** `TestPushAfterAHandoverWritesAMissingRecordAgain` in `maintain` is expected to fail.
