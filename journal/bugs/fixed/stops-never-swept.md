# Stops of LFS uploads could stay in the bucket for ever

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the last fixes to LFS, revocation, views and the client](../../reviews/checked-fronts.md).
- **Showed:** An upload with `?since=0`, to a name that has once been deleted, leaves a [stop](lfs-push-outlives-repository.md). A writer can do that with each token that it narrows, and no limit on bytes or repositories counts the keys.
  Under a purged name the sweep of idle repositories never removed them.
- **Cause:** Only a repository's own sweep deleted stops. A stop comes with no entry, and the sweep of idle repositories visits only names that have files.
- **Fix:** That sweep deletes each lapsed stop that its listing meets. Until then only the limits on rate bound them.
- **Test:** `TestSweepsDeleteTheStopsOfFormat8`. The stops have since [been deleted](../../decisions/lfs-private-uploads.md), with the test of this fix.
