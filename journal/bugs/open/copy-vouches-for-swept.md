# A stale copy of a hold vouched for a swept file

2027-01-06. **Partly fixed.** Class: lost data.

- **Found by:** An independent tester of [an undone fix](parents-loss-stops-forks.md). The bug is older.
- **Showed:** A fork was asked for twice at once, or its parent's index was put back to before it. The fork gave up the parent's ref table, which was swept. Then the fork was put back.
  A server that had the table on its disk acknowledged a push without copying it. Once that disk was gone, the fork could not be read.
- **Cause:** The copy of a hold is never narrowed. A sweep spares only those of its keys that are in use, but the fork took it for a hold on all.
- **Fix:** A copy counts only for files that are still in the bucket.
- **Still open:** A sweep that was planned before the fork's restore can delete the file after that look. An attempt at the fork that was killed leaves such a copy too, as another tester showed.
  To ignore copies beside a logged hold was tried in two forms. Each [lost other data](../fixed/namesakes-hold-hides-a-copy.md), so that was undone, and the test's case of two attempts is now an expected failure too.
  Trusting no copy would make every such fork copy all that it borrows. Narrowing a copy would race with other sweeps, and was not tried.
- **Test:** `TestCopyOfAHoldDoesNotVouchForASweptFile` and `TestCopyOfAHoldDoesNotVouchForAFileThatIsBeingSwept` in `maintain`. The second is expected to fail.
- **Cost:** A fork that its logged holds do not cover reads a byte of each borrowed file, 32 at a time, whenever it checks its holds.
