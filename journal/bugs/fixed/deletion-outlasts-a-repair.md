# A sweep's deletion that is on its way can outlast the repair of a deleted fork's pin

2027-01-09. **Fixed.** Class: lost data.

- **Found by:** The work on [a wider race](sweep-undoes-a-repair.md).
- **Showed:** The bucket has lost a deleted fork's pin, and a sweep of the parent sends the deletion of its files. That request is held, or its server is paused, while `repair` pins the files, reads them all and exits with 0. Then it lands.
- **Cause:** A deletion cannot be made conditional on another key. A living fork copies such files to new keys, but no kind of entry gives a deleted repository other files.
- **Fix:** `repair` pins for a deleted fork only what the parent's log still uses, which no sweep can have chosen. For any other file it fails, and says to undelete the fork, which copies to new keys. The sweep's look for late pins is gone. See [the decision](../../decisions/repairs-need-proof.md).
- **Test:** `TestRepairDoesNotVouchForWhatASweepMayStillDelete` and `TestRepairPinsForADeletedForkWhatItsParentStillUses` in `maintain`.
