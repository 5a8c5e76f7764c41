# `kedge bucket check` passes a store that later forgets its data

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** A store in memory passes, though it keeps nothing through a restart. The guarantees say that the check tests that a store keeps a confirmed write.
- **Cause:** It reads back each write, but only of a healthy store, and within a minute.
- **Left:** None. Until its machines fail, such a store gives the same answers as a durable one, and the S3 API cannot make them fail.
- **Test:** `TestProbeCatchesAStoreThatIsOnlyInMemory` in `internal/bucket` is expected to fail.
