# A server started on a versioned bucket that `bucket check` fails

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** With versioning, versitygw 1.8.0 lets `If-Match` win on a deleted key. A server started there, and a lost index could not be taken back. That breaks `unsafe-store`.
- **Cause:** The probe tried only a key that had never existed.
- **Fix:** It also deletes its key, and tries to swap the last version.
- **Test:** `TestProbeCatchesUnsafeStores` in `internal/bucket`.
- **Cost:** Two more calls at each start. Such a bucket must be copied to a fit one before an upgrade.
