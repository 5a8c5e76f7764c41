# A sweep's deletion that lands after a rollback removes a file that the older log needs

2027-01-09. **Outside the model.** Class: lost data.

- **Found by:** [The simulation](../../decisions/restored-logs.md), in about 1 schedule of 1,800.
- **Showed:** A sweep confirms its log, and sends the deletion of a pack that has been replaced. A backup from before that replacement is put back. The deletion lands, and the log names a pack that is gone. The collection reports success.
- **Cause:** A deletion cannot be made conditional on another key.
- **Fix:** **None is possible** while the request is on its way. The restored file has the same key and bytes, so `If-Match` would pass too. A server that wrote the file back afterwards could die first.
  The backup still has the file, so `kedge verify` names it and `kedge repair` takes it from there.

  Two cases that were recorded with this one have been closed since. A record that was swept just before the rollback is not linked, since it is [read back first](restored-in-mid-push.md). And a read that news has overtaken is made again, however few swaps ahead the news is.
- **Verdict:** An assumption of the guarantees, and no bug. The deletion was right when it was sent, and the rollback dropped confirmed writes.
- **Tests at the time:** `TestVerifyFindsWhatADeletionTakesAfterARollback` in `maintain`. The closed cases have `TestNoRollbackOfTheBucketLeavesALogThatCannotBeRead` and `TestAbandonedHeadThatOvertakesAConfirmingReadIsNotServed`.
- **Test:** `TestVerifyFindsWhatADeletionTakesAfterARollback`, `TestAbandonedHeadThatOvertakesAConfirmingReadIsNotServed`.
- **Since then:** [A confirmed write is trusted](../../decisions/trusted-writes.md), so the checks against a rollback in mid-commit are gone, with their tests.
