# After a crash, no revocation is confirmed for an hour

2027-01-10. **Open.** Class: broken promise.

- **Found by:** The manual admitted it.
- **Showed:** Once any server has been killed, `kedge token revoke` and `kedge owner suspend` exit with 3 for about an hour, even after that server has started again. The token is refused everywhere within 30 s.
- **Cause:** What the dead server had sent may still reach any log that the token covers, and nothing records which logs those are.
- **Considered, and not built:**
  - A shorter wait is only a bolder guess, and would bring back a false "Revoked".
  - A record of each log that a server is about to write would put a write before a first push.
  - An entry that makes earlier ones stale gives proof only for a token that names its repositories, since a pattern covers names that have no log. It would have to spare other writers, or an agent could stall a repository by revoking its own tokens. That needs a new field in the log's state, and a rule for stacks of landings.
  - To confirm for a token that was minted after the crash rests on the minter's clock.
  - A server could keep the tokens that it has in flight in a mapped file, for its next run to read. That is sound only on the same disk and the same boot, so not for a lost machine or a new container, and it puts the disk on every change's path. Under load some token in it is soon revoked, so the call to confirm would also have to name its revocation.
  - So nothing was built: no attempt has failed, and the entry is the one that is left to try. The fault errs on the safe side.
- **Test:** `TestRevocationIsConfirmedSoonAfterACrash` in `lab/e2e`, which is expected to fail.
