# A new repository needs a ref table of the restored fork that had its name

2027-01-08. **Fixed.** Class: lost data.

- **Found by:** [An independent check of the changed tests](../../reviews/tests-after-format-5.md).
- **Showed:** A purged fork was put back by hand, and deleted with no push or collection between. Its name was used again. After the parent's purge, no cold server could read the new repository.
- **Cause:** Until the new repository has a checkpoint, a cold start loads the fork's ref tables, which nothing holds. Only a repository with ancestors checks its holds. By reading, format 4's build did the same.
- **At first:** No fix. Run `kedge repo gc` on a fork as soon as it is put back. A cold start should need nothing of an earlier repository, which belongs in what replaces holds.
- **Fix:** A repository whose cold start may read an earlier fork's tables gets a checkpoint before its creation, or any push, is acknowledged. See [pins](../../decisions/pins.md).
- **Test:** `TestSuccessorOfAForkThatWasPutBackOutlivesThatForksParent` in `server`.
