# A slow sweep took files that had come back to their owner and been forked

2027-01-08. **Fixed.** Class: lost data.

- **Found by:** An independent check of [pins](../../decisions/pins.md), which looked for an exception to the rule that a file which falls out of use is never used again.
- **Showed:** A repository was purged, and its fork kept its files by a pin. Its sweep listed that pin, and was paused. The fork was forked back into the first name, and that was forked again, with a second pin.
  The first pin was released. The sweep read it as gone, and deleted a pack of the last fork.
- **Cause:** A new pin is checked against what its owner uses. That shows that no earlier sweep has chosen the files, unless they have come back, which a fork or an undelete into the owner's name makes them do. The model has no such step.
- **Fix:** A sweep that has read any pin confirms the log again, and is planned again if the name has become a fork since. That costs one read.
- **Test:** `TestFilesComeBackToTheirOwnerAndAreForkedAtEveryStepOfItsSweep` in `maintain`.

`lab/model/sweeps.pml` now has that step, and showed that the fix was too narrow. A listing is no snapshot, so it can miss both pins, and a sweep that had read none did not confirm again.
Now every sweep does. `TestSweepThatListsNoPinStillNoticesFilesThatCameBack` lost a record before that.
