# After a crash, no revocation is confirmed for an hour

2027-01-10. **Open.** Class: broken promise.

- **Found by:** The manual admitted it.
- **Showed:** Once any server has been killed, `kedge token revoke` and `kedge owner suspend` exit with 3 for about an hour, even after that server has started again. The token is refused everywhere within 30 s.
- **Cause:** What the dead server had sent may still reach any log that the token covers, and nothing records which logs those are.
- **Considered, and not built:**
  - A shorter wait is only a bolder guess, and would bring back a false "Revoked".
  - A record of each log that a server is about to write would put a write before a first push.
  - An entry that makes earlier ones stale gives proof only for a token that names its repositories, since a pattern covers names that have no log. It would have to spare other writers, or an agent could stall a repository by revoking its own tokens. That needs a new field in the log's state, and a rule for stacks of landings.
- **Test:** `TestRevocationIsConfirmedSoonAfterACrash` in `lab/e2e`, which is expected to fail.
