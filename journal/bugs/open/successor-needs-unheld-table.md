# A new repository needs a ref table of the restored fork that had its name

2027-01-08. **Open.** Class: lost data.

- **Found by:** [An independent check of the changed tests](../../reviews/tests-after-format-5.md).
- **Showed:** A purged fork was put back by hand, and deleted with no push or collection between. Its name was used again. After the parent's purge, no cold server could read the new repository.
- **Cause:** Until the new repository has a checkpoint, a cold start loads the fork's ref tables, which nothing holds. Only a repository with ancestors checks its holds. By reading, format 4's build did the same.
- **Fix:** None. Run `kedge repo gc` on a fork as soon as it is put back. A cold start should need nothing of an earlier repository, which belongs in what replaces holds.
- **Test:** `TestSuccessorOfAForkThatWasPutBackOutlivesThatForksParent` in `server`, expected to fail.
