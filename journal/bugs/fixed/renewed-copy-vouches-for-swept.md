# A renewed copy of a hold vouched for a file that had been swept

2027-01-06. **Fixed.** Class: lost data.

- **Found by:** An independent tester of the fix for [a release that damage hid](damage-hides-a-release.md), which caused it.
- **Showed:** A fork took a push while its parent's index was damaged. After the repair it gave up the parent's ref table, which was swept. Then it was put back.
  A server that had the table on its disk acknowledged a push without copying it. Once that disk was gone, the fork could not be read.
- **Cause:** The copy of a hold that the fork had stored during the damage was never narrowed. The fork took it for a hold on all its keys, though the log had released one.
- **Fix:** It was ended by [undoing the first fix of the chain](../fixed/parents-loss-stops-forks.md). No such copy is stored.
- **Test:** `TestForkThatIsPutBackWhileItsParentIsDamagedLosesNoCommit` in `server`. The case of a server that runs throughout [is no longer promised](../../decisions/trusted-writes.md).
  `TestForkThatIsPutBackLongAfterItsParentsDamageMissesItsPin` in `maintain`.
- **Cost:** The older bug is open again.
