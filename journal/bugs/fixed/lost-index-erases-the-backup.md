# A lost index and one push erased a repository from the backup

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** An independent check of the backup and recovery.
- **Showed:** The source lost one index. The next push began a new log under the name, and the next pass wrote that over the copy, with status 0.
- **Cause:** A server took a missing index for a free name, and the copier swapped in any index.
- **Fix:** A server begins no log over the files of a lost one. The copier holds an index that the source lacks or does not continue, and fails. `kedge bucket take-back` puts it back, and `kedge bucket begin-again` gives it up.
- **Test:** `TestCopyNeverGetsWorse`, `TestNoLogBeginsOverALostOne`, `TestLostIndexIsTakenBack`, `TestCommitterBeginsNoLogOverALostOne`, `TestOperatorTakesBackWhatTheBucketHasLost`.
- **Cost:** One listing and one write for each new name. [The decision](../../decisions/copy-never-gets-worse.md) has the rest.
