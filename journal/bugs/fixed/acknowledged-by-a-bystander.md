# A landing or a repeated key was acknowledged without the checks that a push waits for

2027-01-05. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the fixes that earlier checks made](../../reviews/checked-second-fixes.md).
- **Showed:** While [the check of a fork's holds](restored-fork-swept.md) failed, a landing and a merge into the fork were acknowledged. A commit
  was called unknown, and its repeat under the same idempotency key was acknowledged. By reading, a repeat could also rest on a peer's word.
- **Cause:** Only the server that proposed an entry made those checks. These answers are found in the log.
- **Fix:** Whoever gives a receipt that it has found makes them too (`Replica.Vouch`).
- **Test:** `TestNoChangeOfAForkIsAcknowledgedUntilItsFilesAreSafe` in `internal/server`.
- **Cost:** A repeated key can take one more shared read of the index. In a fork, it and a landing also read the fork's index and each ancestor's.
