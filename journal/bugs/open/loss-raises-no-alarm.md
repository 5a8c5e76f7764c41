# Some losses raise no alarm

2027-01-09. **Partly fixed.** Class: broken promise.

- **Found by:** An independent check of the operator's tools.
- **Showed:** Three cases. The source lost a pack before the copy had it, and the copier's `outcome="damaged"` stayed 0. `verify` failed for a lost LFS object or index, and `kedge_lost_files` stayed 0. A file was damaged in the copy, and each pass succeeded.
- **Cause:** The copier counted the first only as failed. The gauge knows only the files that a log links. A pass that finds two files unlike asks only whether the source's is sound.
- **Fix:** The first now counts as damaged too.
- **Left:** The other two. Nothing has been tried.
- **Test:** `TestFileThatIsLostBeforeItIsCopiedCountsAsDamage` in `bucketcopy`. `TestPassReportsOrMendsAFileThatIsDamagedInTheCopy` there is expected to fail. No test shows the gauge.
