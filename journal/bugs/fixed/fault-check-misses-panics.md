# The fault check no longer noticed a panic

2027-01-05. **Fixed.** Class: test.

- **Found by:** Reading the code; who read it is not recorded.
- **Showed:** by reading. A server now survives a panic in a request or a job, and the check knew of panics only from deaths.
- **Cause:** the broken request looked like one that a fault had broken.
- **Fix:** a run fails if any server has logged a panic.
- **Test:** `TestAPanicThatAServerSurvivedFailsTheRun` in `lab/torture/rig`.
