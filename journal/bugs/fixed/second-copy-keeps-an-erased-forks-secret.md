# A copy of a copy kept the purged secret of an erased fork

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the copier.
- **Showed:** A fork with a secret was erased, and its parent purged. The copy dropped the secret, but a copy of that copy kept it, and no pass failed.
- **Cause:** A pass searched only the forks that its source no longer lists, since a purge leaves notes for the others. But a copy lists an erased fork until `--keep` ends, and has no note for it.
- **Fix:** If the source is itself a copy, a pass searches all the forks. A purge that an older copier has carried is not carried again.
- **Cost:** Such a pass lists a fork's files once more for each purged ancestor.
- **Test:** `TestPurgeReachesAnErasedForkInACopyOfACopy` in `bucketcopy`.
