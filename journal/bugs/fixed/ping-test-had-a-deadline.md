# A test of pings' connections depended on the machine's speed

2027-01-09. **Fixed.** Class: test.

- **Found by:** A run of CI, at a load of over 170 on 32 cores.
- **Showed:** `TestPingKeepsItsConnectionAndAProbeDoesNot` failed once, with the race detector.
- **Cause:** One argument chose both to close the connection and to give up after a second.
- **Fix:** A probe sets its own timeout. The test is unchanged, and no longer meets it.
- **Test:** That one.
