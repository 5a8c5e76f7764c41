# The test of an upload across an undelete looked too early

2027-01-08. **Fixed.** Class: test.

- **Seen:** once in CI, which kept a session's work from landing: "there before the deletion: false; acknowledged: true; there afterwards: true".
- **Cause:** The test holds the server's nth call to the bucket, and took that to hold the upload. But a read-back, or a record's write, now runs beside
  the swap. So the upload could be logged after the test's look and before its deletion. The server was right. With a swap delayed by 30 ms,
  and 100 ms between the look and the deletion, it failed in 3 runs of 3.
- **Fix:** No write of the server is in flight from the look to the deletion. The assertion is unchanged, and with the same delays it passed in 3 runs of 3.
- **Test:** `TestUploadShowsAfterAnUndeleteOnlyIfItIsAcknowledged` in `internal/server`.
