# A rollback between an upload and its swap left a lost pack in the log

2027-01-10. **Fixed.** Class: broken promise.

- **Found by:** The drill `restored-in-mid-push`, in the rehearsal of 03a58cd8. It had passed in the run before, on the same code.
- **Showed:** A push ended with an unknown outcome, and applied. Its pack was not in the bucket, so a later push, a clone and `gc` of that repository failed, and named the file. Nothing that was acknowledged was lost.
- **Cause:** The bucket was put back after the upload, and the swap landed after that. The receiver uploaded the pack again only once it had itself held the repository. But when the whole bucket has gone back, the attempt to hold stops the cluster instead, and so may any other call. A look that failed for the stop also counted as proving nothing, so such a push could have been acknowledged.
- **Fix:** A receiver that gets no verdict, in a stopped cluster or a held repository, stores its pack again if the key is missing. A look that meets a stop gives no verdict.
- **Test:** `TestPushThatMeetsAStopLeavesNoLostPack` stops the cluster after each call of such a push in turn. `TestPackIsPutBackOnlyBehindAStopOrAHoldAndOverNothing`.
- **Cost:** That pack is the one thing that a stopped cluster writes.

No rule in the receiver could make the drill safe from chance. These are the orders in which a write is removed, and a swap that names it lands afterwards:

| the write | then |
|---|---|
| A pack, and the stop comes at any time before the answer. | It is stored again, unless the cluster is resumed first. The drill resumes within milliseconds, and the server then starts again. |
| A pack, with a swap that lands before the rollback, loses its answer, and is repeated after it. | The look may have passed already. The log names a missing file. |
| A record, which the index still carries. | `kedge bucket resume` writes it. |
| A record that a later swap has let go of, a rollup, or the files of a round of upkeep. | The log names a missing file. |

All of those need the store to drop a confirmed write, and are [what trusted writes gave up](../../decisions/trusted-writes.md#what-is-lost). The manual promises only that `kedge verify` finds them. So the drill asked for more than is promised.
Its operator now resumes the bucket while the servers are paused, and puts back just those files that the restore removed and that `kedge verify` names. Then everything must hold as before. `restored-bucket` allows that only for the repositories that it leaves idle.
