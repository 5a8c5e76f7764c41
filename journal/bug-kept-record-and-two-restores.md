# Two restores in a row can leave the log without a record that the index had kept

2027-01-05. **Open.** Class: lost data.

- **Showed:** A restore removes a record just before the swap that keeps its bytes in the index. A second backup is taken. A server writes the record again, and makes
  no swap. Another sees the record, and lets the bytes go. If the second backup is put back between that look and its swap, the log names a record that is gone, and cannot be read.
- **Cause:** [The rule](bug-restored-in-mid-push.md) takes every kept record to be older than the version that keeps it. One that was written again is newer, and only its writer knows.
  A writer whose search was overdue can make the same mistake, if it began a swap before the record was written again.
- **Fix:** None yet. Nothing that the writer remembers can help another server, and the store's dates are too coarse to order two writes. Either the index must say that the record is missing
  before anyone writes it again, or every record must be seen after two versions in turn. The first changes the format and the model, and the second keeps all carried bytes for a swap more.
  Neither was built. To stop the servers during a restore avoids it.
- **Test:** `TestKeptRecordThatIsWrittenAgainOutlastsASecondRestore` in `commit`, expected to fail.
