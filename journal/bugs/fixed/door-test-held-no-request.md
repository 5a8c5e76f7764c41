# The door's test held a call for which no request waited

2027-01-09. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests, on da077c74.
- **Showed:** `TestDoor` said once that a change of refs had applied after its token was revoked.
- **Cause:** The trap held a committer's read-back of an earlier record, so the request went on. It passed its last check before the revocation, and the test learnt only afterwards that its entry had left. A pause of 150 ms before the entry is sent gave the same failure.
- **Fix:** The trap passes over the calls of a committer that has no entry of the scene yet. With that pause, the case then passes. That [an entry on its way outruns a revocation](../open/change-outruns-a-revocation.md) stays open.
- **Test:** `TestDoor`, and `TestDoorFindsPlantedFaults`.
