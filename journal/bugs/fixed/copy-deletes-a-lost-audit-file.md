# The copy deleted a file of the audit trail that its source had lost

2027-01-10. **Fixed.** Class: lost data.

- **Found by:** An independent check, with `copy-deletes-a-lost-audit-file.sh`.
- **Showed:** The source lost a file that was seconds old. Every pass succeeded, and after `--keep` the copy deleted the last one.
- **Cause:** Pruning took any key under `audit/` that the source lacked for swept.
- **Fix:** The copy deletes a file, or its note, only when the source's period and age counter say that it has had its time. A pass fails for one that is younger, or that the source has damaged, and names the `kedge repair` that puts it back. The copy's time goes on, as for a lost file under `data/`. This needs no note, so it holds at level 9.
- **Cost:** Two reads for each pruning, and for each pass that misses a file. If the period is made longer just after a sweep, the copy's files count as lost, and a repair brings them back.
- **Test:** `TestCopyKeepsAndRepairsAFileOfTheTrail`, `TestCopyDeletesAFileOfTheTrailThatHasHadItsTime` and `TestRepairTakesNoTrailOfAnotherCluster`. The first replaces a test which wanted a pass to succeed over a damaged file.
