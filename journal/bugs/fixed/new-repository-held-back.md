# `gc` of a new repository failed while it was being cloned

2027-01-05. **Fixed.** Class: wrong answer.

- **Found by:** [An independent check of the operator's procedures](../../reviews/checked-operations.md).
- **Showed:** In an independent check, a repository was made by a push of 57 MiB. Seconds later, during a download, `kedge repo gc` said that objects whose window has passed
  may still be stored. Nothing had expired, and the guide promises status 0 there.
- **Cause:** A repository counted as new only if the log's first entry had made it. A large first push logs an intent before that.
- **Fix:** It counts as new if its name has had no deletion and no purge, it is no fork, and all of its log is younger than the window.
- **Test:** `TestCollectionOfANewRepositoryIsNotHeldBackByAClone` in `maintain`.
