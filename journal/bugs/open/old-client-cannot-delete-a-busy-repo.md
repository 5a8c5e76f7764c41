# A client of format 6 cannot delete a busy repository

2027-01-09. **Open.** Class: broken promise.

- **Found by:** An independent tester of the upgrade.
- **Showed:** `kedge repo delete` of 392d35b got 409 from a new server while agents wrote, or were only refused.
- **Cause:** [A position now binds a deletion](../fixed/deletion-ignores-since.md). That client sends one, and never the second request with `Kedge-May-Race`.
- **Left:** Nothing was tried: to pass this request would also pass one whose caller chose the position. Upgrade the client.
- **Test:** `TestOldClientDeletesABusyRepository` is expected to fail.
