# While the tail was nearly full, every push read the whole index

2027-01-08. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of receivers' records and the shorter loop](../../reviews/receivers-records.md). It was never released.
- **Showed:** Once the tail had about 116 records, each push made a read of the index of its own, of up to 512 KiB, outside every share of such reads.
- **Cause:** A full tail was taken as a sign of a record that the bucket does not give back. That held while a swap linked one record. Receivers' records fill the tail while a page is being settled, and after any stall.
- **Fix:** A push looks only if the tail's first record is unsettled, since a page takes all that come before such a record.
- **Tests at the time:** `TestTailThatIsOnlyBusyCostsAPushNoRead` in `propose`. `TestPushesAreToldOfARecordThatNoWriteMends` still passes.
- **Test:** `TestCommitterReadsBackEachFileThatItHasWritten`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
