# A rollback between an upload and its swap can leave a lost pack in the log

2027-01-10. **Open.** Class: broken promise.

- **Found by:** The drill `restored-in-mid-push`, in the rehearsal of 03a58cd8. It had passed in the run before, on the same code.
- **Showed:** A push ended with an unknown outcome, and applied. Its pack was not in the bucket, so a later push, a clone and `gc` of that repository failed, and named the file. Nothing that was acknowledged was lost.
- **Cause:** From the servers' logs, and not reproduced: the bucket was put back after the upload, and the swap landed after that. The cluster noticed the rollback and stopped, so the receiver got no verdict. It looks for its pack only after a verdict of acceptance. This needs the store to drop a confirmed write, and is among [what trusted writes gave up](../../decisions/trusted-writes.md#what-is-lost).
- **Left:** A receiver whose outcome is unknown could look too, and upload the pack again. Or `kedge bucket resume` could check the packs of the latest records. Otherwise the drill asks for more than the design promises, and must be replaced by one as strict about what is promised.
- **Test:** The drill, which fails by chance.
