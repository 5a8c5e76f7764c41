# The conformance test blamed its clean-up for a key that Ceph only listed

2027-01-08. **Fixed.** Class: test.

- **Found by:** One run of CI.
- **Showed:** On Ceph, `TestConformance` failed with "want the bucket as it was", in 1 run of 50.
- **Cause:** Ceph's listing still named a key that had been deleted. A read of it said that it did not exist.
- **Fix:** The test reads each key that is listed, and counts those that exist. The checks of listings themselves are unchanged.
- **Test:** `TestConformance` in `fitness`.
- **Cost:** None.
