# A server that started on a full store blamed its credentials

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the rest of the operator's guide](../../reviews/checked-guide-rest.md).
- **Showed:** In [an independent check](../../reviews/checked-guide-rest.md), a server was started on a Ceph that was over its quota. It stopped after 2 s, and said to check `AWS_ACCESS_KEY_ID` and the policy. The true cause came only later in that line.
- **Cause:** `QuotaExceeded` has the status 403, and every 403 counted as a mistake in a setting.
- **Fix:** That answer is no mistake. The server waits a minute, as on a full disk, and starts if there is room by then. Otherwise it says that storage may be full. Both were seen on Ceph.
- **Test:** `TestStoreOverItsQuotaIsNoMistake` in `bucket`.
