# An interrupted request began the retention window of an idle repository again

2027-01-05. **Fixed.** Class: broken promise.

- **Found by:** [An independent check of the quicker sweep and the longer backlog](../../reviews/checked-sweep-and-backlog.md).
- **Showed:** An independent check interrupted sweeps at random moments. In about one story of thirty, a repository kept its garbage though it was collected afterwards.
  The same happened to a `gc` whose client left, or whose one read failed. The next `gc` reported success, and an object that had expired long before could still be fetched, for another whole window.
- **Cause:** The date of an idle repository's last changes is that of its index, and the next entry carries it into the log. [An old date is read twice](one-wrong-date.md).
  If the second read failed, or the request ended meanwhile, the entry was sent with no date. Its swap replaced the only one, so those changes counted as new.
- **Fix:** Such an entry is not sent. Its request fails, and has changed nothing.
- **Test:** `TestCollectionThatFailsAtAnyReadBeginsNoWindowAgain` in `maintain`.
- **Cost:** The first change to a repository that has been idle for ten minutes fails if that read does. A read is retried through a brief outage, as any call is.
