# A stale copy of a hold vouched for a swept file

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** An independent tester of [an undone fix](../fixed/parents-loss-stops-forks.md). The bug is older.
- **Showed:** A fork was asked for twice at once, or its parent's index was put back to before it. The fork gave up the parent's ref table, which was swept. Then the fork was put back.
  A server that had the table on its disk acknowledged a push without copying it. Once that disk was gone, the fork could not be read.
- **Cause:** The copy of a hold is never narrowed. A sweep spares only those of its keys that are in use, but the fork took it for a hold on all.
- **Fix:** A sweep spares every key of a copy that it leaves. A copy also counts only for files that are still in the bucket.
- **Tried:** That look alone: a sweep that was planned before the fork's restore deleted the file after it. An attempt at the fork that was killed left such a copy too.
  Ignoring copies beside a logged hold, in two forms: each [lost other data](namesakes-hold-hides-a-copy.md).
  Trusting no copy would make every such fork copy all that it borrows. Narrowing a copy would race with other sweeps, and was not tried.
- **Test:** `TestCommitToAForkThatIsPutBackDuringItsParentsSweepIsKept` in `server` knows no mechanism.
  `TestNothingVouchesForASweptFile` and `TestNothingVouchesForAFileThatIsBeingSwept` in `maintain`. Each has all three ways to leave a copy, and all three fail the second without the fix.
- **Cost:** The files of such a copy stay in the bucket until its fork uses none of them. A fork that its logged holds do not cover reads a byte of each borrowed file, 32 at a time, whenever it checks its holds.
  Checking the fix found [a neighbouring loss](../fixed/release-overtakes-restored-fork.md), which needs no copy.
