# A sweep that could not read a pin went on without it

2027-01-08. **Fixed.** Class: lost data.

- **Found by:** CI's thorough simulation, in 2 of its schedules (seeds 3114 and 2097370 of b25c0f41), half an hour after pins were written. The quick one had passed. No release had pins.
- **Showed:** A parent's routine collection lost the answer to its read of one pin, and logged that it would try again. Its sweep ran all the same, and deleted a fork's records.
- **Cause:** `planSweep` returned its half-made plan with the error, and the routine sweeps by any plan that it is given, since another step's failure should not stop it.
  Format 4 had the same shape, but there only copies of holds, which matter after a rollback, were read at that step. Pins put every fork behind it.
- **Wrong guess:** Both seeds passed on the next commit, with the bug still there. Any change moves the schedules.
- **Fix:** A failure returns no plan.
- **Test:** `TestRoutineSweepSparesAForkWhosePinCannotBeRead` in `maintain`.
