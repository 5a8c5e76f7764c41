# A slow store could never delete a thousand keys

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** The project's own tests, in CI.
- **Showed:** In a run of CI on a busy machine, `TestConformance` failed on Ceph: "storage went silent". `kedge bucket check` would have failed that store, and a sweep of much garbage would have failed each time.
- **Cause:** A store says nothing until it has been through a batch. Kedge took 6 s of that for a stall, sent the same thousand keys again, and gave up after 12 s. So 6 ms a key was too slow.
- **Fix:** After a stall, the batches begin again at one key. They double while they take under a second.
- **Test:** `TestDeletionOfManyKeysEndsOnASlowStore` in `internal/bucket`.
- **Cost:** About ten more requests after a deletion that stalls.
