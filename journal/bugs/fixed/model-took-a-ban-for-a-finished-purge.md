# The model of purges took a ban for a finished purge

2027-01-09. **Fixed.** Class: test.

- **Found by:** Seed 8 of `TestRandomHistoriesWithCopiesAndPauses`, in about one run of five. Its story had changed when deleted repositories began to last seven windows.
- **Showed:** A purge reported a twin of the purged repository as "not known to be a fork". The twin did store the secret, but the model wanted it purged.
- **Cause:** A build of format 5 had undeleted the twin again, so only a shared commit showed it to be kin. A first run saw that commit, erased the deleted repository that had it, banned the secret in the twin, and failed.
  The second run had no proof, so it reported the twin, as `docs/purge.md` says. The model allowed that only in a repository with no ban. A purge's writes run side by side, so the same fault does not always fall on the same one.
- **Not chosen:** To take a ban as proof of kinship. A stranger can have the same ban, and `--forget-deleted` would then erase what was deleted under its name.
- **Fix:** The model also lets kin be left if no lineage shows them, a failed run of this same purge has banned the secret there, they still have it, and the purged repository had it too.
  As before, a living one must be reported, and a purge by its name must succeed. The manual now names the case.
- **Also:** The model let a deleted repository go after one window. It now demands seven. Few of its histories last so long, so new ones wait three windows at a time.
- **Test:** `TestInterruptedPurgeEndsOrReportsATwinThatItCanNoLongerProve` kills the first run at each write. It and `TestRandomHistoriesWithLongWaits` are in `maintain`.
