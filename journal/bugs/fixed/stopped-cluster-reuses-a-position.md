# A setting that is changed in a stopped cluster takes a position of the lost log

2027-01-09. **Fixed.** Class: wrong answer.

- **Found by:** An independent check.
- **Showed:** After a rollback, `kedge repo set --bucket` made a repository private, as the manual advises, and the cluster was resumed. A follower whose cursor was the first lost position got 200 and no event, in place of 410. So it never learned that `main` had gone back.
- **Cause:** The command wrote on the older log, and only the later `resume` skipped.
- **Fix:** In a stopped cluster, the command first makes that skip.
- **Test:** `TestOlderBucketStopsTheClusterUntilItIsResumed` in `lab/e2e`.
