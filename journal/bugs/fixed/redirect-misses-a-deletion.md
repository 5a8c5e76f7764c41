# A push that followed its client's own deletion of the repository was refused

2027-01-10. **Fixed.** Class: broken promise. It was never released.

- **Found by:** An independent check, with a script that deletes a repository through one server and at once pushes to its name through another, which a third client polls.
- **Showed:** "The repository was deleted during the push", for 5 of 20 pushes with reads of 15 ms and writes of 25, and for 1 of 20 on the fast store.
- **Cause:** [The redirect](../../decisions/redirect-at-once.md) takes a position that is up to a moment old, since a ref needs two changes to refuse a push, and those take longer. But one deletion is enough, and it was answered within the moment.
- **Fix:** At first, a deletion was answered 50 ms late. Now the redirect always reads.
- **Test:** `TestRedirectAfterADeletionHasThatDeletion` in `access`.
