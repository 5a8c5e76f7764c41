# A test of draining failed when the machine stalled for a second

2027-01-05. **Fixed.** Class: test.

- **Found by:** The project's own tests, in CI.
- **Showed:** `TestDrainIsKnownWhenItReturns` failed a run of CI on an overloaded machine, and then 3 of 240 runs under the race detector.
- **Cause:** A draining server waits a second for each peer to answer, and then goes on, as it should. Two of the three followed such a timeout. In the third the server ranked itself,
  which it does only when its probes of all peers have failed. The test took the answers for granted, and so asserted a timing.
- **Fix:** It runs on a fake clock and network, which no stall reaches, and judges every drain. An earlier fix excused any drain that met a limit.
- **Test:** That one. It still fails if a drain tells nobody, or does not wait.
