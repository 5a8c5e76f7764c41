# Servers started on stores that the check rejects

2027-01-08. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** On SeaweedFS a paged list of repositories left one out.
- **Cause:** The probe at start tested only conditional requests on a key that exists.
- **Fix:** [It tests listings and a missing key too.](../../decisions/unfit-stores.md)
- **Test:** `TestProbeCatchesUnsafeStores` in `bucket`.
