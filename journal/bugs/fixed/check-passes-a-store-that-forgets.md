# `kedge bucket check` passes a store that later forgets its data

2027-01-09. **The contract.** Class: broken promise.

- **Found by:** An independent reading of the documents.
- **Showed:** A store in memory passes, though it keeps nothing through a restart. The guarantees said that the check tests that a store keeps a confirmed write.
- **Cause:** It reads back each write, but only of a healthy store, and within a minute.
- **Fix:** This is the contract, and the guarantees now say what the check tests. Until its machines fail, such a store gives the same answers as a durable one, and the S3 API cannot make them fail.
  The one way in which a healthy store forgets is a lifecycle rule, and [the check now reads those](../../decisions/no-abort-by-a-clock.md).
- **Test:** `TestProbePassesAStoreThatIsOnlyInMemory`, `TestProbeRefusesTheLifecycleRulesThatLoseData`.
