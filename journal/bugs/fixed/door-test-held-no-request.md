# The door's test held a call for which no request waited

2027-01-09. **Fixed.** Class: test.

- **Found by:** A failure of the project's own tests, on da077c74.
- **Showed:** `TestDoor` said once that a change of refs had applied after its token was revoked.
- **Cause:** The trap held a committer's read-back of an earlier record, so the request went on. It passed its last check before the revocation, and the test learnt only afterwards that its entry had left. A pause of 150 ms before the entry is sent gave the same failure.
- **Fix:** The trap passes over the read-backs of a committer that has no entry of the scene yet. With that pause, the case then passes. A first version passed over every call of that package. A second reader found that looser, with 395 holds of 478, and gave this rule, which keeps them all. No planted fault had caught that. That [an entry on its way outruns a revocation](change-outruns-a-revocation.md) stays open.
- **Test:** `TestDoor`, and `TestDoorFindsPlantedFaults`.
