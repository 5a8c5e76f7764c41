# The copy of a bucket kept a purged secret in the files of an erased fork

2027-01-09. **Fixed.** Class: security.

- **Found by:** An independent check of purges.
- **Showed:** Reasoned: they stayed for `--keep`.
- **Cause:** The source had forgotten the fork, so the purge left no note for it.
- **Fix:** The copier follows its own list of forks, which it keeps for as long as their files.
- **Test:** `TestPurgeTakesFromTheCopyTheFilesOfAForkThatWasErasedBefore` in `bucketcopy`.
- **Cost:** After a purge, the copy is no way back to the erased forks of the names that it swept.
