# No server started on Ceph

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** Known from an earlier round.
- **Showed:** The probe at the start found that no swap succeeded.
- **Cause:** Ceph matches `If-Match` only without the ETag's quotes.
- **Fix:** The client finds out from its first swaps which form the store needs. `.ci/ceph` passes.
- **Test:** `TestTagsFormIsLearnedOnce` and `TestStaleVersionIsNeverSentWithoutQuotes` in `bucket`.
