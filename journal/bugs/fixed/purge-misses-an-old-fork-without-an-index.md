# A purge passed over an old, unlisted fork whose index was lost

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of the last fixes to purges.
- **Showed:** An older release had renamed the parent three times, and the bucket had lost the fork's index. The purge exited with 0. After `kedge bucket take-back` the fork served the secret.
- **Cause:** The search for unlisted forks listed only indexes.
- **Fix:** It lists the files too, and takes each name that has lost its index for a damaged log. A purge reports that, and the search is not marked as done, until the index is taken back or the name begins again. A search that an earlier release has finished is not made again.
- **Test:** `TestPurgeTellsOfALostLogThatMayBeAnOldFork` in `maintain`.
- **Cost:** A search that reads every log also makes a listing for each 1,000 files.
