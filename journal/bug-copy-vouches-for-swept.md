# A stale copy of a hold vouched for a swept file

2027-01-06. **Partly fixed.** Class: lost data.

- **Found by:** An independent tester of [an undone fix](bug-parents-loss-stops-forks.md). The bug is older.
- **Showed:** A fork was asked for twice at once, or its parent's index was put back to before it. The fork gave up the parent's ref table, which was swept. Then the fork was put back.
  A server that had the table on its disk acknowledged a push without copying it. Once that disk was gone, the fork could not be read.
- **Cause:** The copy of a hold is never narrowed. A sweep spares only those of its keys that are in use, but the fork took it for a hold on all.
- **Fix:** A fork ignores a copy if the owner's log has a hold in its name, [and of the same generation](bug-namesakes-hold-hides-a-copy.md). Otherwise a copy counts only for files that are still in the bucket.
- **Still open:** If both indexes were put back, or by reading if the stale copy is of another generation, a sweep that was planned before the fork's restore can delete the file after that look.
  Trusting no copy would make every such fork copy all that it borrows. Narrowing a copy would race with other sweeps, and was not tried.
- **Test:** `TestCopyOfAHoldDoesNotVouchForASweptFile` and `TestCopyOfAHoldDoesNotVouchForAFileThatIsBeingSwept` in `maintain`. The second also shows what is open.
- **Cost:** A fork that its logged holds do not cover reads a byte of each borrowed file, 32 at a time, whenever it checks its holds.
  If the log has only an earlier attempt's hold of the same generation, the fork copies the files that this does not cover.
