# A client of format 6 cannot delete a busy repository

2027-01-09. **Fixed.** Class: broken promise.

- **Found by:** An independent tester of the upgrade.
- **Showed:** `kedge repo delete` of 392d35b got 409 from a new server while agents wrote, or were only refused.
- **Cause:** [A position now binds a deletion](deletion-ignores-since.md). That client sends one, and never the second request with `Kedge-May-Race`.
- **Fix:** [`Kedge-May-Race` has gone](../../decisions/name-what-was-seen.md), so no client passes a newer change. The commands and clients ask for a pause of the writers, and delete within it.
  Clients of earlier releases are no longer catered for: theirs is a true refusal, and the changelog says to upgrade them, or to send `since=any`.
- **Test:** `TestBusyRepositoryIsDeleted` in `client`.
