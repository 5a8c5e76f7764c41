# A copy of a suspended owner's repository appeared after the suspension was confirmed

2027-01-10. **Fixed.** Class: security.

- **Found by:** An independent check, with `fork-outlives-a-confirmed-suspension.sh`.
- **Showed:** With a slow swap, a fork into another owner, or a landing into another's repository, applied after `kedge owner suspend` had exited with 0.
- **Cause:** A change was in flight under its target's owner alone.
- **Fix:** A change is in flight under every owner that its request has visited, and each is checked as it leaves. A landing's order names them to its stacker.
- **Test:** `TestSuspensionWaitsForAChangeThatOnlyTouchesItsOwner` in `lab/e2e`.
- **Cost:** A stacker of format 9 refuses an order that names two owners, so in an upgrade the next server takes such a landing. Until the last server of format 9 stops, what that one has in flight still has the fault.
