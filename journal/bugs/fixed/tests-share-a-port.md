# Two tests could pick one port, and take each other's process for their own

2027-01-05. **Fixed.** Class: test.

- **Found by:** The project's own tests, in CI; the independent check at the start of the round found the shared port.
- **Showed:** `TestDrills/damaged-spools` failed in CI with "store died: exit status 1", and nothing said why. An independent check got the same message from two rigs on one port, in 2 of 240 starts. A full disk gives it too, so the cause in CI is not certain.
- **Cause:** the fault check's rig and the tests of `kedge dev` found a port free, let go of it, and bound it later.
- **Fix:** all ports are reserved by `child.Reserve`, across processes and until the test's process ends. A process that dies, or never gets ready, is reported with the end of its log.
- **Test:** `TestTwoRigsNeverGetOneAddress` and `TestADeathIsReportedWithItsLastLines` in `lab/torture/rig`.
