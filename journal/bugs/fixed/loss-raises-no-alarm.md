# Three losses raised no alarm

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** The source lost a pack before the copy had it, and the copier's `outcome="damaged"` stayed 0. `verify` failed for a lost LFS object, and no alert fired. A file was damaged in the copy, and each pass succeeded.
- **Cause:** The copier counted the first only as failed. The alert's gauge knows only the files that a log links. A pass that found two files unlike asked only whether the source's was sound.
- **Fix:** The first counts as damaged too. Each verification that finds damage is counted, and raises the alert for an hour. A pass reads both files, and names the bad one. It does not mend the copy, since a write beside a purge could bring a secret back.
- **Test:** `TestFileThatIsLostBeforeItIsCopiedCountsAsDamage` and `TestPassReportsAFileThatIsDamagedInTheCopy` in `bucketcopy`, and `TestVerifyPassesOnceManyLostObjectsAreUploadedAgain` in `lfs`.
