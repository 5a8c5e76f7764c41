# A few readers that had stopped kept their owner's other agents out for 11 minutes

2027-01-06. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the fix for [a steady reader that was cut off](steady-reader-cut.md).
- **Showed:** With `--memory 1GiB`, eight agents stopped after 1 MiB of an archive. A ninth waited a minute and got 503. Before that fix it was served.
- **Cause:** A stalled request gives way only to its own token, or to one with under half as much. Equals were freed by the minute's deadline, which saved credit now puts off.
- **Fix:** As a last resort, a request takes the room of a reader of the same tenant that has taken nothing for a minute.
- **Test:** `TestReaderThatHasStoppedGivesWayToItsOwnersOtherTokens` in `flow`.
- **Cost:** While memory is full, a slow reader behind large buffers can be cut off after a minute again. Another tenant still needs to have under half as much.
