# A server with a damaged disk forgot revocations in a restore of the bucket

2027-01-05. **Fixed.** Class: security.

- **Found by:** [An independent check of the last fixes to LFS, revocation, views and the client](../../reviews/checked-fronts.md), as a suspicion.
- **Showed:** A restore took a table of the list of revocations, and the disk damaged 64 bytes of a running server's copy. That server then admitted a revoked token, whose entry was not even in that table.
- **Cause:** It [logged the lost entries again](revocation-lost-with-bucket.md) in order of expiry, and stopped at the first damage.
- **Fix:** It reads each table by itself, and what is only in memory. Each entry has two names, so in a damaged table it reads the other half too.
  If both halves are damaged, or the root at the table's end that leads to them, it may no longer know some entries, [as if it had been restarted](revocation-lost-with-bucket.md). To refuse every token would then have no end.
  That is now so only of [a table that is too large for memory](damaged-root-forgets-revocations.md).
- **Test:** `TestBucketThatGoesBackIsStopped` in `fence`. This fix was deleted when [a rollback came to stop the service](../../decisions/fence.md).
